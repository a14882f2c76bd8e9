#include "cli/batch_log.h"

#include <fmt/format.h>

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

uint64_t compute_first_line_checksum(std::string_view lines) {
  return compute_checksum(lines.substr(0, lines.find('\n')));
}

LoggedBatch describe_batch(uint64_t start_offset, std::string_view body) {
  return {start_offset, body.size(), compute_first_line_checksum(body), compute_checksum(body)};
}

BatchLog::BatchLog(std::string_view name, uint64_t run_id)
    : directory_(get_state_directory() / "wintrail/batches"),
      file_prefix_(fmt::format("{:016x}-", compute_checksum(name))),
      run_id_(run_id) {}

LoggedBatches BatchLog::read_batches() const {
  remove_expired_files();
  std::map<std::pair<LoggedBatch, uint64_t>, bool> is_refused_by_attempt;
  for (const fs::path& path : list_files(directory_)) {
    if (!path.filename().string().starts_with(file_prefix_)) continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      LoggedBatch batch;
      uint64_t run_id = 0;
      bool is_refused = false;
      std::istringstream fields(line);
      if (fields >> batch.start_offset >> batch.byte_count >> batch.first_line_checksum >> batch.checksum >> run_id >>
          is_refused) {
        is_refused_by_attempt[{batch, run_id}] |= is_refused;
      }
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
  std::error_code error;
  fs::create_directories(directory_, error);
  // The checksum of a short line would reveal it.
  fs::permissions(directory_, fs::perms::owner_all, error);
  std::ofstream file(directory_ / fmt::format("{}{}", file_prefix_, hour), std::ios::app);
  file << fmt::format("{} {} {} {} {} {:d}\n", batch.start_offset, batch.byte_count, batch.first_line_checksum,
                      batch.checksum, run_id_, is_refused);
  return file.flush().good();
}

void BatchLog::remove_expired_files() const {
  for (const fs::path& path : list_files(directory_)) {
    std::error_code error;
    const fs::file_time_type write_time = fs::last_write_time(path, error);
    if (!error && write_time < fs::file_time_type::clock::now() - kMaxFileAge) fs::remove(path, error);
  }
}

}  // namespace wintrail
