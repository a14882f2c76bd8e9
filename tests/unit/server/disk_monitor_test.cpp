#include "server/disk_monitor.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace wintrail
