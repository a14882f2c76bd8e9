// restore-node and the checks of bootstrap, on disks and buckets in memory.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/restored_tier.h"
#include "common/checksum.h"
#include "common/encoding.h"
#include "replica/membership/replica_seeder.h"
#include "shard_state/log_report.h"
#include "support/memory_file_system.h"
#include "support/part_model.h"
#include "support/simulated_bucket.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// The one shard has an old part, which is tiered, and a recent one.
class InterruptedRestore : public testing::Test {
 protected:
  InterruptedRestore() {
    ClusterMap map{.cluster_id = ClusterId(5), .shards = {{}}};
    for (const char* name : {"a", "b", "c"}) map.nodes.push_back({name, name});
    manifest_ = {.cluster_id = map.cluster_id, .cluster_map = encode_value(map), .shards = {{.position = Position(9)}}};
    const BackupRepository repository(backup_bucket_.connect_node({}), 0s);
    for (const uint64_t block : {1, 2}) {
      const BuiltPart built = part_model::build_block({{1, "api", "info", fmt::format("line {}", block)}});
      state_.parts.push_back({PartId(block), built.summary, {BlockNumber(block), BlockNumber(block)}});
      state_.parts.back().max_insert_time_ns = static_cast<int64_t>(block);
      const ShardFile file{PartId(block), built.summary.byte_count, built.summary.checksum};
      manifest_.shards[0].files.push_back(file);
      repository.write_file({{}, file}, [&] { return std::string(built.bytes.get_view()); });
    }
    manifest_.shards[0].state = encode_value(state_);
    map.tiering = {"tier", 1s};
    specification_ = {.location = "backup",
                      .backup = *repository.commit_manifest(1, manifest_, /*is_exclusive=*/false),
                      .map = map,
                      .first_position = Position(100 * kPositionsPerEpoch),
                      .tier_time_ns = 2,
                      .manifest_fingerprint = manifest_.compute_fingerprint()};
    assign_restored_shards(specification_, ClusterId(6), map.nodes);
    RestoredTier(specification_, 0s, open_store_).write_marker();
    for (MemoryFileSystem& disk : disks_) disk.create_directories("/data");
  }

  void restore_node(uint32_t index, Duration retry_timeout = 0s) {
    seed_node(specification_, NodeId(index), disks_.at(index), "/data",
              {.concurrency = 1, .retry_timeout = retry_timeout}, open_store_);
  }
  std::vector<LoggedPart> bootstrap_cluster() { return read_restored_stubs(manifest_, specification_, open_store_)[0]; }
  bool is_object_intact(const LoggedPart& stub) {
    return compute_checksum(bucket_.objects.at(kObjectName).bytes) == stub.remote_object->checksum;
  }
  ReplicaSeeder make_seeder(uint32_t index) { return {disks_.at(index), "/data", ClusterId(6), {}}; }

  // Node 0 completes the part just before the write of node 1, which the storage damages outside the stub.
  void damage_second_write(Duration retry_timeout) {
    bool has_written = false;
    bucket_.on_write = [&](NodeId /*node*/, const std::string& name) {
      if (name != kObjectName || std::exchange(has_written, true)) return;
      restore_node(0);
      bucket_.objects.at(name).bytes[0] ^= 1;
      throw_failure(ErrorCode::kUnreachable, "the response was lost");
    };
    const absl::Cleanup remove_hook = [this] { bucket_.on_write = {}; };
    restore_node(1, retry_timeout);
  }

  static constexpr const char* kObjectName = "0000000000000006-0/0/0000000000000001";
  SimulatedRuntime clock_;
  SimulatedBucket backup_bucket_{clock_, 1};
  SimulatedBucket bucket_{clock_, 2};
  ObjectStoreOpener open_store_ = [this](const std::string& location) {
    return (location == "backup" ? backup_bucket_ : bucket_).connect_node({});
  };
  std::array<MemoryFileSystem, 3> disks_;
  ShardState state_{.head = {Position(9)}, .blocks = {BlockNumber(1), BlockNumber(2)}};
  Manifest manifest_;
  RestoreSpecification specification_;
};

TEST_F(InterruptedRestore, RepetitionAfterAPowerCutAtAnyFileOperationGivesTheSameDisk) {
  const auto first_objects = bucket_.objects;
  const DiskImage first_image = disks_[0].take_image();
  restore_node(0);
  disks_[0].cut_power(PowerCutMode::kLoseAll);
  const DiskImage expected_image = disks_[0].take_image();
  EXPECT_FALSE(expected_image.contains("/data/restored_parts"));
  uint64_t operation_count = 0;
  for (bool has_ended = false; !has_ended; ++operation_count) {
    bucket_.objects = first_objects;
    disks_[0].restore_image(first_image);
    disks_[0].halt_after(operation_count);
    has_ended = static_cast<bool>(capture_failure([&] { restore_node(0); }));
    disks_[0].cut_power();
    restore_node(0);
    disks_[0].cut_power(PowerCutMode::kLoseAll);
    ASSERT_EQ(disks_[0].take_image(), expected_image) << "after " << operation_count << " operations";
  }
  EXPECT_GT(operation_count, 10);
}

TEST_F(InterruptedRestore, RepetitionReplacesAnyDamagedWrite) {
  const auto first_objects = bucket_.objects;
  const DiskImage first_image = disks_[0].take_image();
  for (int damaged_index = 0; damaged_index < 5; ++damaged_index) {
    for (int attempt = 0; attempt < 4; ++attempt) {
      bucket_.objects = first_objects;
      disks_[0].restore_image(first_image);
      bucket_.on_write = [&, index = 0](NodeId /*node*/, const std::string& /*name*/) mutable {
        bucket_.faults.damaged_write_probability = index++ == damaged_index ? 1 : 0;
      };
      EXPECT_THROW(restore_node(0), Failure) << "write " << damaged_index;
      restore_node(0);
      bucket_.on_write = {};
      bucket_.faults = {};
      EXPECT_TRUE(is_object_intact(bootstrap_cluster().at(0)));
    }
  }
}

TEST_F(InterruptedRestore, NodeRepeatsItsDamagedWriteOfARecordedObject) {
  damage_second_write(/*retry_timeout=*/1h);
  EXPECT_TRUE(is_object_intact(bootstrap_cluster().at(0)));
}

TEST_F(InterruptedRestore, ObjectThatAnInterruptedNodeHasDamagedIsRefusedUntilAnyNodeReplacesIt) {
  EXPECT_THROW(damage_second_write(/*retry_timeout=*/0s), Failure);
  EXPECT_THAT([&] { bootstrap_cluster(); }, ThrowsMessage<Failure>(HasSubstr("restore-node again")));
  restore_node(0);
  EXPECT_TRUE(is_object_intact(bootstrap_cluster().at(0)));
}

TEST_F(InterruptedRestore, MissingObjectIsUploadedAgainOnlyBeforeTheBootstrap) {
  restore_node(0);
  ASSERT_EQ(bucket_.objects.erase(kObjectName), 1);
  restore_node(0);
  EXPECT_TRUE(is_object_intact(bootstrap_cluster().at(0)));
  // The cluster deletes it, with its lines.
  bucket_.objects.erase(kObjectName);
  restore_node(1);
  bucket_.objects.erase("0000000000000006-0/restore/0-0000000000000001");
  restore_node(2);
  EXPECT_FALSE(bucket_.objects.contains(kObjectName));
}

TEST_F(InterruptedRestore, AnotherBackupUnderTheSameNameIsRefused) {
  for (const Manifest& other : {Manifest{ClusterId(4), 0, manifest_.cluster_map, manifest_.shards},
                                Manifest{manifest_.cluster_id, 1, manifest_.cluster_map, manifest_.shards}}) {
    backup_bucket_.objects.at(specification_.backup.object_name).bytes = encode_manifest(other);
    EXPECT_THAT([&] { restore_node(0); }, ThrowsMessage<Failure>(HasSubstr("is not the one")));
    EXPECT_TRUE(disks_[0].list_file_paths().empty());
  }
}

TEST_F(InterruptedRestore, ReplicaWithALogGetsTheFilesThatItLacks) {
  restore_node(0);
  make_seeder(1).write_log(make_restored_log(manifest_, specification_, {}, bootstrap_cluster()));
  restore_node(1);
  EXPECT_EQ(disks_[1].take_image(), disks_[0].take_image());
}

TEST_F(InterruptedRestore, ReplicaThatLacksARewrittenPartIsRefusedAndGetsNoOldFile) {
  restore_node(0);
  Checkpoint checkpoint = make_restored_log(manifest_, specification_, {}, bootstrap_cluster());
  checkpoint.state.parts[1].id = PartId(3);
  make_seeder(1).write_log(checkpoint);
  EXPECT_THAT([&] { restore_node(1); }, ThrowsMessage<Failure>(HasSubstr("lacks parts of shard 0")));
  EXPECT_FALSE(make_seeder(1).has_file(manifest_.shards[0].files[1]));
  // Node 0 still has the source of that part.
  LocalLog(disks_[0], "/data/shards/0", make_genesis_point(ClusterId(6), {}))
      .rewrite_file({.checkpoint = checkpoint, .superseded_parts = {state_.parts[1]}});
  EXPECT_NO_THROW(restore_node(0));
}

TEST_F(InterruptedRestore, RepeatedBootstrapRefusesThePositionsOfTheFirst) {
  Checkpoint checkpoint = make_restored_log(manifest_, specification_, {});
  const Position seeded_position = checkpoint.state.head.position;
  ClusterMap map = specification_.map;
  assign_first_position(map, select_repeated_first_position(map.first_position, 0));
  skip_to_first_position(checkpoint, map);
  const LogChain chain(checkpoint);
  EXPECT_EQ(chain.get_epoch(), map.epoch);
  EXPECT_EQ(find_invalidating_restore(chain.get_state(), Position(9)), nullptr);
  EXPECT_NE(find_invalidating_restore(chain.get_state(), seeded_position + 1), nullptr);
  EXPECT_NE(find_invalidating_restore(chain.get_state(), seeded_position + (99 * kPositionsPerEpoch)), nullptr);
}

}  // namespace
}  // namespace wintrail
