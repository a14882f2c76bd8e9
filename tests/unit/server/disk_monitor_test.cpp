#include "server/disk_monitor.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/memory_file_system.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

TEST(DiskMonitor, FollowsAFullAndAFailingDiskWithoutAnyInsert) {
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  disk.create_directories("/data");
  DiskMonitor monitor(runtime, disk, "/data", 16 << 20);
  const auto wait_for_code = [&]() -> std::optional<ErrorCode> {
    runtime.run_for(6s);
    const std::optional<Error> problem = monitor.find_problem();
    return problem ? std::optional(problem->code) : std::nullopt;
  };
  EXPECT_EQ(wait_for_code(), std::nullopt);
  disk.set_capacity((16 << 20) + 1000);
  EXPECT_EQ(wait_for_code(), ErrorCode::kDiskFull);
  disk.set_capacity(std::nullopt);
  EXPECT_EQ(wait_for_code(), std::nullopt);
  // An exhausted quota or inode table is kDiskFull with free bytes.
  for (const ErrorCode code : {ErrorCode::kDiskFull, ErrorCode::kDiskFailure}) {
    for (const FileOperation failing : {FileOperation::kCreate, FileOperation::kAppend, FileOperation::kSyncData}) {
      disk.set_fault_hook([=](FileOperation operation, const std::string&) {
        return operation == failing ? std::optional(code) : std::nullopt;
      });
      EXPECT_EQ(wait_for_code(), code);
      disk.set_fault_hook({});
      EXPECT_EQ(wait_for_code(), std::nullopt);
    }
  }
}

TEST(DiskMonitor, ReportsOnlyADiskThatStaysSlow) {
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  disk.create_directories("/data");
  DiskMonitor monitor(runtime, disk, "/data", 16 << 20);
  int slow_sync_count = 0;
  disk.set_fault_hook([&](FileOperation operation, const std::string&) {
    if (operation == FileOperation::kSyncData && slow_sync_count-- > 0) std::this_thread::sleep_for(210ms);
    return std::nullopt;
  });
  const auto is_reported_within = [&](Duration timeout) {
    for (; timeout > 0s && monitor.get_slow_write_time() == 0s; timeout -= 100ms) runtime.run_for(100ms);
    return monitor.get_slow_write_time() >= 210ms;
  };
  slow_sync_count = 1;
  EXPECT_FALSE(is_reported_within(10500ms));
  slow_sync_count = 100;
  EXPECT_TRUE(is_reported_within(10s));
  EXPECT_FALSE(monitor.find_problem());
  slow_sync_count = 0;
  runtime.run_for(1s);
  EXPECT_EQ(monitor.get_slow_write_time(), 0s);
}

}  // namespace
}  // namespace wintrail
