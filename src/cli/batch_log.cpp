#include "cli/batch_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <sstream>
#include <vector>

#include "common/checksum.h"
#include "common/time.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

// Twice the time for which a retry is promised to be stored once.
constexpr Duration kMaxFileAge = 2h;

fs::path get_state_directory() {
  if (const char* path = std::getenv("XDG_STATE_HOME"); path != nullptr && *path == '/') return path;
  const char* home = std::getenv("HOME");
  return fs::path(home != nullptr && *home == '/' ? home : "/") / ".local/state";
}

std::vector<fs::path> list_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

}  // namespace

fs::path get_batch_directory() { return get_state_directory() / "wintrail/batches"; }

void create_batch_directory() {
  std::error_code error;
  fs::create_directories(get_batch_directory(), error);
  // The checksum of a short line would reveal it.
  fs::permissions(get_batch_directory(), fs::perms::owner_all, error);
}

uint64_t compute_first_line_checksum(std::string_view lines) {
  return compute_checksum(lines.substr(0, lines.find('\n')));
}

std::vector<uint32_t> compute_line_checksums(std::string_view lines) {
  std::vector<uint32_t> checksums;
  size_t group_offset = 0;
  size_t line_count = 0;
  size_t group_end_count = 1;
  for (size_t newline = lines.find('\n'); newline != std::string_view::npos; newline = lines.find('\n', newline + 1)) {
    if (++line_count < group_end_count) continue;
    checksums.push_back(compute_checksum(lines.substr(group_offset, newline - group_offset)));
    group_offset = newline;
    group_end_count += std::max<size_t>(1, line_count / 8);
  }
  return checksums;
}

LoggedBatch describe_batch(uint64_t start_offset, std::string_view body) {
  return {start_offset, body.size(), compute_first_line_checksum(body), compute_checksum(body),
          compute_line_checksums(body)};
}

BatchLog::BatchLog(std::string_view name, uint64_t run_id)
    : directory_(get_batch_directory()),
      file_prefix_(fmt::format("{:016x}-", compute_checksum(name))),
      run_id_(run_id) {
  remove_expired_files();
}

FileDescriptor BatchLog::acquire_lock() const {
  create_batch_directory();
  // The truncation keeps the file from expiring. If it cannot be created, append_batch fails too.
  FileDescriptor lock(
      open((directory_ / (file_prefix_ + "lock")).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (lock) TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX));
  return lock;
}

LoggedBatches BatchLog::read_new_batches() {
  std::map<std::pair<LoggedBatch, uint64_t>, bool> is_refused_by_attempt;
  for (const fs::path& path : list_files(directory_)) {
    if (!path.filename().string().starts_with(file_prefix_)) continue;
    std::ifstream file(path);
    uint64_t& offset = read_offsets_[path];
    file.seekg(static_cast<std::streamoff>(offset));
    for (std::string line; std::getline(file, line).good(); offset += line.size() + 1) {
      LoggedBatch batch;
      uint64_t run_id = 0;
      bool is_refused = false;
      std::istringstream fields(line);
      fields >> batch.start_offset >> batch.byte_count >> batch.first_line_checksum >> batch.checksum >> run_id >>
          is_refused;
      if (!fields || run_id == run_id_) continue;
      for (uint32_t checksum = 0; fields >> checksum;) batch.line_checksums.push_back(checksum);
      is_refused_by_attempt[{batch, run_id}] |= is_refused;
    }
  }
  LoggedBatches batches;
  for (const auto& [attempt, is_refused] : is_refused_by_attempt) {
    if (!is_refused) batches.insert(attempt.first);
  }
  return batches;
}

bool BatchLog::append_record(const LoggedBatch& batch, bool is_refused) {
  const int64_t hour = std::chrono::system_clock::now().time_since_epoch() / 1h;
  if (std::exchange(last_hour_, hour) != hour) remove_expired_files();
  std::ofstream file(directory_ / fmt::format("{}{}", file_prefix_, hour), std::ios::app);
  file << fmt::format("{} {} {} {} {} {:d} {}\n", batch.start_offset, batch.byte_count, batch.first_line_checksum,
                      batch.checksum, run_id_, is_refused, fmt::join(batch.line_checksums, " "));
  return file.flush().good();
}

void remove_expired_files() {
  for (const fs::path& path : list_files(get_batch_directory())) {
    std::error_code error;
    const fs::file_time_type write_time = fs::last_write_time(path, error);
    if (!error && write_time < fs::file_time_type::clock::now() - kMaxFileAge) fs::remove(path, error);
  }
}

}  // namespace wintrail
