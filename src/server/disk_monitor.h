// Tells whether the data directory can take parts, also while no insert tries it. The checks run in the background, so
// that a stalled disk does not stall status requests. For the event loop thread.
#pragma once

#include <optional>
#include <string>

#include "disk/file_system.h"
#include "runtime/async.h"

namespace wintrail {

// Leaves room for a coordinator on the same disk, whose log grows in segments of 64 MB.
uint64_t get_default_reserved_bytes(uint64_t capacity_bytes);

class DiskMonitor {
 public:
  // For `phase`, see ClusterDirectory::get_tick_phase.
  DiskMonitor(Runtime& runtime, FileSystem& file_system, std::string data_directory, uint64_t reserved_bytes,
              Duration phase = 0s);

  uint64_t get_free_bytes() const { return free_bytes_; }
  // kDiskFull or kDiskFailure.
  std::optional<Error> find_problem() const;
  // The time of the last test write, or 0 unless the disk is slow enough to delay acknowledgements.
  Duration get_slow_write_time() const { return slow_write_time_; }

 private:
  Task<> poll_disk(Duration phase);
  void record_write_time(Duration write_time);

  Runtime& runtime_;
  FileSystem& file_system_;
  std::string data_directory_;
  uint64_t reserved_bytes_;
  uint64_t free_bytes_;
  std::optional<Error> last_error_;
  // kNoDeadline unless a check is in progress.
  TimePoint stall_time_ = kNoDeadline;
  // When the first of the latest consecutive slow test writes began.
  std::optional<TimePoint> slow_start_time_;
  Duration slow_write_time_{};
  TaskScope tasks_;
};

}  // namespace wintrail
