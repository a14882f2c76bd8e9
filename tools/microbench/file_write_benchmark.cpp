// Compares ways to create, write and fdatasync a file, in rotation. See journal/file-writes.md.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <cstring>

#include "common/result.h"
#include "common/time.h"
#include "cpu_time.h"
#include "disk/posix_file_system.h"

namespace wintrail {
namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kAppendBytes = size_t{64} << 10;

struct Strategy {
  const char* name;
  std::function<void(const std::string& path, std::string_view contents)> write_file;
  double write_cpu_seconds = 0;
  double write_wall_seconds = 0;
  double read_cpu_seconds = 0;
  double remove_cpu_seconds = 0;
};

void write_with_file_system(FileSystem& files, WriteMode mode, const std::string& path, std::string_view contents) {
  const auto file = files.create_file(path, mode);
  for (size_t offset = 0; offset < contents.size(); offset += kAppendBytes) {
    file->append_bytes(contents.substr(offset, kAppendBytes));
  }
  file->sync_data();
}

// One write from the caller's buffer, which is aligned and padded: a lower bound for an implementation that copies.
void write_at_once(int flags, bool preallocates, const std::string& path, std::string_view contents) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | flags, 0600));
  const size_t size = flags == O_DIRECT ? (contents.size() / kBlockBytes + 1) * kBlockBytes : contents.size();
  WINTRAIL_CHECK((!preallocates || fallocate(file.get(), 0, 0, size) == 0) &&
                     write(file.get(), contents.data(), size) == static_cast<ssize_t>(size) &&
                     (size == contents.size() || ftruncate(file.get(), contents.size()) == 0) &&
                     fdatasync(file.get()) == 0,
                 "cannot write {}: {}", path, std::strerror(errno));
}

void measure_round(FileSystem& files, Strategy& strategy, const std::string& directory, std::string_view contents,
                   size_t file_count) {
  const auto measure_cpu_seconds = [&](const auto& visit_path) {
    const double start = read_cpu_seconds();
    for (size_t index = 0; index < file_count; ++index) visit_path(fmt::format("{}/benchmark-{}", directory, index));
    return read_cpu_seconds() - start;
  };
  const auto start = std::chrono::steady_clock::now();
  strategy.write_cpu_seconds +=
      measure_cpu_seconds([&](const std::string& path) { strategy.write_file(path, contents); });
  strategy.write_wall_seconds += convert_to_seconds(std::chrono::steady_clock::now() - start);
  std::string buffer(contents.size(), '\0');
  strategy.read_cpu_seconds +=
      measure_cpu_seconds([&](const std::string& path) { files.open_file(path)->read_bytes(0, buffer); });
  WINTRAIL_CHECK(buffer == contents, "strategy '{}' wrote other bytes", strategy.name);
  strategy.remove_cpu_seconds += measure_cpu_seconds([&](const std::string& path) { files.remove_path(path); });
}

void run_benchmark(const std::string& directory, size_t byte_count, size_t file_count, size_t round_count) {
  const auto files = make_posix_file_system();
  std::vector<char> storage(byte_count + 2 * kBlockBytes);
  for (size_t index = 0; index < storage.size(); ++index) storage[index] = static_cast<char>(index % 251);
  const std::string_view contents(storage.data() + (0 - reinterpret_cast<uintptr_t>(storage.data())) % kBlockBytes,
                                  byte_count);
  std::vector<Strategy> strategies{
      {"kBulk", std::bind_front(write_with_file_system, std::ref(*files), WriteMode::kBulk)},
      {"buffered, 64 KiB writes", std::bind_front(write_with_file_system, std::ref(*files), WriteMode::kSmallAppends)},
      {"buffered, one write", std::bind_front(write_at_once, 0, false)},
      {"buffered, fallocate", std::bind_front(write_at_once, 0, true)},
      {"direct, ftruncate", std::bind_front(write_at_once, O_DIRECT, false)},
      {"direct, fallocate", std::bind_front(write_at_once, O_DIRECT, true)}};
  for (size_t round = 0; round < round_count; ++round) {
    for (Strategy& strategy : strategies) measure_round(*files, strategy, directory, contents, file_count);
  }
  fmt::print("{:<26}{:>12}{:>12}{:>12}{:>12}\n", "ms per file", "write CPU", "write wall", "read CPU", "remove CPU");
  const double scale = 1e3 / static_cast<double>(file_count * round_count);
  for (const Strategy& strategy : strategies) {
    fmt::print("{:<26}{:>12.3f}{:>12.3f}{:>12.3f}{:>12.3f}\n", strategy.name, strategy.write_cpu_seconds * scale,
               strategy.write_wall_seconds * scale, strategy.read_cpu_seconds * scale,
               strategy.remove_cpu_seconds * scale);
  }
}

}  // namespace
}  // namespace wintrail

int main(int argc, char** argv) {
  CLI::App app("Measures the cost of durably writing a file");
  std::string directory;
  size_t byte_count = 1'000'000;
  size_t file_count = 100;
  size_t round_count = 3;
  app.add_option("directory", directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--bytes", byte_count, "File size");
  app.add_option("--files", file_count, "Files per round");
  app.add_option("--rounds", round_count);
  CLI11_PARSE(app, argc, argv);
  wintrail::run_benchmark(directory, byte_count, file_count, round_count);
}
