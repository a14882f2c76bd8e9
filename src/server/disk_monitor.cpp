#include "server/disk_monitor.h"

#include "common/units.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kPollInterval = 1s;
// Only a write reveals a read-only or failing disk, or an exhausted quota or inode table.
constexpr uint64_t kPollsPerWrite = 5;
// An acknowledgement waits for two fsyncs in a row, which then use a quarter of what the part interval leaves of 2.5 s.
constexpr Duration kMinSlowWriteTime = 200ms;
// A burst of writes delays a single fsync on a good disk too.
constexpr Duration kMinSlowPeriod = 2s;
// A disk stops filling when the next part no longer fits above the reserve.
constexpr uint64_t kMinUsableBytes = uint64_t{1} << 20;
// etcd starts with two log segments, and has up to four.
constexpr uint64_t kCoordinatorGrowthBytes = uint64_t{160} << 20;
// A smaller disk has no room for a coordinator beside the node.
constexpr uint64_t kMinSharedDiskBytes = uint64_t{512} << 20;

// Measures on the worker, because a late event loop says nothing about the disk.
Duration time_test_write(FileSystem& file_system, const std::string& directory) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto file = file_system.create_file(directory + "/disk_probe", WriteMode::kCached);
  file->append_bytes("\n");
  file->sync_data();
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace

uint64_t get_default_reserved_bytes(uint64_t capacity_bytes) {
  if (capacity_bytes < kMinSharedDiskBytes) return uint64_t{16} << 20;
  return std::clamp(capacity_bytes / 100, kCoordinatorGrowthBytes, uint64_t{256} << 20);
}

DiskMonitor::DiskMonitor(Runtime& runtime, FileSystem& file_system, std::string data_directory, uint64_t reserved_bytes,
                         Duration phase)
    : runtime_(runtime),
      file_system_(file_system),
      data_directory_(std::move(data_directory)),
      reserved_bytes_(reserved_bytes),
      free_bytes_(file_system.get_free_bytes(data_directory_)) {
  tasks_.spawn_task(poll_disk(phase));
}

std::optional<Error> DiskMonitor::find_problem() const {
  if (runtime_.get_time() >= stall_time_) {
    return make_error(ErrorCode::kDiskFailure, "a write to {} has taken over {}", data_directory_,
                      format_duration(kDiskStallTimeout));
  }
  if (file_system_.get_longest_read_time() >= kDiskStallTimeout) {
    return make_error(ErrorCode::kDiskFailure, "a read from {} has taken over {}", data_directory_,
                      format_duration(kDiskStallTimeout));
  }
  if (free_bytes_ < reserved_bytes_ + kMinUsableBytes) {
    return make_error(ErrorCode::kDiskFull, "{} has {} free, and --reserved-disk is {}", data_directory_,
                      format_byte_count(free_bytes_), format_byte_count(reserved_bytes_));
  }
  return last_error_;
}

void DiskMonitor::record_write_time(Duration write_time) {
  const TimePoint now = runtime_.get_time();
  slow_start_time_ =
      write_time >= kMinSlowWriteTime ? std::optional(slow_start_time_.value_or(now - write_time)) : std::nullopt;
  slow_write_time_ = slow_start_time_ && now - *slow_start_time_ >= kMinSlowPeriod ? write_time : 0s;
}

Task<> DiskMonitor::poll_disk(Duration phase) {
  for (uint64_t poll_count = 0;; ++poll_count) {
    const bool tests_write = last_error_ || slow_start_time_ || poll_count % kPollsPerWrite == 0;
    const auto check_disk = [&file_system = file_system_, path = data_directory_, tests_write] {
      const uint64_t free_bytes = file_system.get_free_bytes(path);
      return std::pair(free_bytes,
                       capture_failure([&] { return tests_write ? time_test_write(file_system, path) : 0s; }));
    };
    stall_time_ = runtime_.get_time() + kDiskStallTimeout;
    const auto result = co_await run_work(runtime_, WorkClass::kDisk, check_disk);
    stall_time_ = kNoDeadline;
    if (result) free_bytes_ = result->first;
    const Result<Duration> write_time = result ? result->second : result.get_error();
    record_write_time(write_time ? *write_time : 0s);
    if (write_time || write_time.get_error().code != ErrorCode::kOverloaded) {
      last_error_ = write_time ? std::nullopt : std::optional(write_time.get_error());
    }
    if (last_error_ && last_error_->code != ErrorCode::kDiskFull) last_error_->code = ErrorCode::kDiskFailure;
    co_await sleep_until_next_multiple(runtime_, kPollInterval, phase);
  }
}

}  // namespace wintrail
