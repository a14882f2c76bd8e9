#include "backup/restored_tier.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "support/memory_file_system.h"
#include "support/part_model.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

class RestoredTierTest : public testing::Test {
 protected:
  RestoredTierTest() {
    fs::create_directories(root);
    specification.map.tiering = {"file://" + root.string(), 1s};
    specification.tier_time_ns = INT64_MAX;
    state.parts = {{PartId(7), built.summary, {BlockNumber(1), BlockNumber(1)}}};
    state.blocks = state.parts[0].blocks;
  }
  ~RestoredTierTest() override { fs::remove_all(root); }

  LoggedPart upload_part() {
    return RestoredTier(specification, 0s)
        .upload_part({}, state, state.parts[0], file_system, "/part", [&](WritableFile& output) {
          ++download_count;
          output.append_bytes(built.bytes.get_view());
        });
  }

  const fs::path root = fs::path(testing::TempDir()) / fmt::format("restored-tier-{}", getpid());
  const fs::path record_path = root / "0000000000000000-0/restore/0-0000000000000007";
  const BuiltPart built = part_model::build_block({{1, "api", "info", "line"}});
  RestoreSpecification specification;
  ShardState state;
  MemoryFileSystem file_system;
  int download_count = 0;
};

TEST_F(RestoredTierTest, PartIsDownloadedAgainOnlyAfterAnInterruptedUpload) {
  const LoggedPart stub = upload_part();
  EXPECT_EQ(upload_part(), stub);
  EXPECT_EQ(download_count, 1);
  ASSERT_TRUE(fs::remove(record_path));
  EXPECT_EQ(upload_part(), stub);
  EXPECT_EQ(download_count, 2);
  EXPECT_TRUE(file_system.list_file_paths().empty());
}

TEST_F(RestoredTierTest, NodeThatPlansOtherBytesWritesNothing) {
  const LoggedPart stub = upload_part();
  ASSERT_TRUE(fs::remove(record_path));
  // The part has left the deduplication window, so its stub omits the batch keys.
  state.parts.push_back({.blocks = {BlockNumber(2), BlockNumber(1'000'000)}, .max_insert_time_ns = INT64_MAX / 2});
  state.blocks.last = state.parts.back().blocks.last;
  EXPECT_EQ(capture_failure([&] { return upload_part(); }).get_error().code, ErrorCode::kConflict);
  EXPECT_TRUE(RestoredTier(specification, 0s).read_stub_file(stub));
}

}  // namespace
}  // namespace wintrail
