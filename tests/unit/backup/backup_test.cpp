// The cases that real processes cannot be made to show at will. tests/cluster/test_backup.py has the others.
#include "backup/backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "backup/restore.h"
#include "common/checksum.h"
#include "common/encoding.h"
#include "common/record.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr std::string_view kFileContents = "the bytes of a part";

// Each shard has one part of ten lines. Its one file is sent in chunks of four bytes.
class BackupTest : public testing::Test {
 protected:
  BackupTest() {
    map_.nodes = {{.name = "a", .machine = "a"}, {.name = "b", .machine = "b"}, {.name = "c", .machine = "c"}};
    map_.shards = {{.replicas = {NodeId(0), NodeId(1), NodeId(2)}}};
    set_part_age(1h);
  }
  ~BackupTest() override { std::filesystem::remove_all(location_); }

  void set_part_age(Duration age) {
    const int64_t time_ns = (std::chrono::system_clock::now().time_since_epoch() - age) / 1ns;
    state_.parts = {
        {.id = PartId(7), .summary = {.row_count = 10}, .blocks = state_.blocks, .max_insert_time_ns = time_ns}};
  }

  std::string answer_request(const HttpRequest& request) {
    on_request_(request);
    if (request.path.ends_with("map")) return encode_value(map_);
    if (request.path.ends_with("file")) {
      return std::string(
          kFileContents.substr(std::stoul(std::string(request.find_parameter("offset").value_or(""))), 4));
    }
    const ShardFile file{PartId(7), kFileContents.size(), compute_checksum(kFileContents)};
    return encode_value(BackupLease{1, {Epoch(3), state_.head.position, 10, encode_value(state_), {file}}});
  }

  BackupResult run_backup(Duration retry_timeout = 1h) {
    const NodeClient client = [this](const HttpRequest& request) { return answer_request(request); };
    return create_backup(repository_, {.transfer = {.concurrency = 1, .retry_timeout = retry_timeout},
                                       .cluster_client = client,
                                       .connect_to_node = [&](const std::string&) { return NodeClient(client); }});
  }

  std::string get_restore_error(std::optional<Duration> retention = std::nullopt) const {
    const auto restore =
        capture_failure([&] { return select_backup({.location = location_, .retention = retention}); });
    return restore ? "" : restore.get_error().message;
  }

  std::string location_ = fmt::format("{}/backup-test-{}", testing::TempDir(), getpid());
  BackupRepository repository_{make_directory_store(location_)};
  ClusterMap map_{.cluster_id = ClusterId(5), .format_version = kClusterFormatVersion, .retention = 30 * 24h};
  ShardState state_{.head = {Position(40)}, .blocks = {BlockNumber(3), BlockNumber(9)}};
  std::function<void(const HttpRequest&)> on_request_ = [](const HttpRequest&) {};
};

TEST_F(BackupTest, IncludesShardsThatAreAddedMeanwhile) {
  on_request_ = [this](const HttpRequest& request) {
    if (request.path.ends_with("lease") && map_.shards.size() < 3) map_.shards.push_back(map_.shards[0]);
  };
  const Manifest manifest = repository_.read_manifest(run_backup().entry);
  EXPECT_EQ(manifest.count_rows(), 30);
  EXPECT_EQ(decode_value<ClusterMap>(manifest.cluster_map), map_);
}

TEST_F(BackupTest, OutlastsAnOutageOfEveryReplicaButNotBeyondItsRetryTimeout) {
  int remaining_failure_count = 9;
  on_request_ = [&](const HttpRequest& request) {
    if (request.find_parameter("offset") == "8" && remaining_failure_count-- > 0) {
      throw_failure(ErrorCode::kTimeout, "the node is frozen");
    }
  };
  EXPECT_THAT([&] { run_backup(0s); }, testing::ThrowsMessage<Failure>(HasSubstr("c: the node is frozen")));
  EXPECT_TRUE(repository_.list_backups().empty());
  EXPECT_TRUE(repository_.list_files().empty());
  EXPECT_NO_THROW(repository_.verify_contents(run_backup().manifest, {}));
  EXPECT_LT(remaining_failure_count, 0);
}

TEST_F(BackupTest, RestoreExpiresNoLineUnlessItIsGivenARetention) {
  run_backup();
  EXPECT_EQ(get_restore_error(), "");
  set_part_age(40 * 24h);
  run_backup();
  EXPECT_THAT(get_restore_error(),
              testing::AllOf(HasSubstr("10 of the backup's 10 lines"), HasSubstr("retention 42d")));
  EXPECT_EQ(get_restore_error(30 * 24h), "");
  map_.retention.reset();
  run_backup();
  EXPECT_THAT(get_restore_error(), HasSubstr("--restore-retention"));
}

TEST_F(BackupTest, NewerFormatsAreRefused) {
  map_.format_version = kClusterFormatVersion + 1;
  const BackupResult backup = run_backup();
  EXPECT_THAT(get_restore_error(), HasSubstr("this release reads only"));
  std::string bytes;
  append_record(bytes, '\2' + encode_value(backup.manifest));
  make_directory_store(location_)->write_object(backup.entry.object_name, bytes.size(), [&] { return bytes; });
  EXPECT_THAT(get_restore_error(), HasSubstr("needs a newer release"));
}

TEST_F(BackupTest, RestoredLogForgetsAReplicaMoveAndRefusesLaterPositions) {
  state_.replicas = {NodeId(7), NodeId(8), NodeId(9)};
  state_.previous_replicas = {NodeId(6), NodeId(8), NodeId(9)};
  const Manifest manifest = run_backup().manifest;
  RestoreSpecification restore = select_backup({.location = location_});
  assign_restored_shards(restore, ClusterId(6), map_.nodes);
  const LogChain chain(make_restored_log(manifest, restore.map, ShardId(0)));
  const ShardState& state = chain.get_state();
  EXPECT_EQ(get_voters(state), restore.map.shards[0].replicas);
  EXPECT_EQ(state.parts, state_.parts);
  EXPECT_EQ(chain.get_epoch(), Epoch(4));
  EXPECT_EQ(find_invalidating_restore(state, Position(40)), nullptr);
  EXPECT_NE(find_invalidating_restore(state, Position(41)), nullptr);
}

}  // namespace
}  // namespace wintrail
