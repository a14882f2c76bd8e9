// The cases that real processes cannot be made to show at will. tests/cluster/test_backup.py has the others.
#include "backup/backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "backup/restore.h"
#include "common/checksum.h"
#include "common/encoding.h"
#include "common/record.h"
#include "shard_state/restore_plan.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr std::string_view kFileContents = "the bytes of a part";

// Calls `on_write` after each object that it writes, and `on_read` before each that it reads.
class ObservedStore final : public ObjectStore {
 public:
  ObservedStore(
      const std::string& path, std::function<void(const std::string&)> on_write, std::function<void()> on_read = [] {})
      : store_(make_directory_store(path)), on_write_(std::move(on_write)), on_read_(std::move(on_read)) {}

  std::string get_location() const override { return store_->get_location(); }
  ObjectSizes list_objects(const std::string& directory, Duration retry_timeout) override {
    return store_->list_objects(directory, retry_timeout);
  }
  uint64_t get_object_size(const std::string& name, Duration retry_timeout) override {
    return store_->get_object_size(name, retry_timeout);
  }
  void write_object(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    Duration retry_timeout) override {
    store_->write_object(name, byte_count, source, retry_timeout);
    on_write_(name);
  }
  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    on_read_();
    store_->read_object(name, offset, sink);
  }
  void remove_object(const std::string& name) override { store_->remove_object(name); }

 private:
  std::unique_ptr<ObjectStore> store_;
  std::function<void(const std::string&)> on_write_;
  std::function<void()> on_read_;
};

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
    const ShardFile file{file_id_, kFileContents.size(), compute_checksum(kFileContents)};
    return encode_value(BackupLease{1, {Epoch(3), state_.head.position, 10, encode_value(state_), {file}}});
  }

  BackupResult run_backup(Duration retry_timeout = 1h) {
    const NodeClient client = [this](const HttpRequest& request) { return answer_request(request); };
    return create_backup(repository_, {.transfer = {.concurrency = 1, .retry_timeout = retry_timeout},
                                       .cluster_client = client,
                                       .connect_to_node = [&](const std::string&) { return NodeClient(client); }});
  }

  // Completes a backup whose predecessor is withdrawn after it was named, and prunes.
  void prune_after_withdrawn_predecessor(size_t kept_count) {
    const BackupEntry withdrawn = run_backup().entry;
    const BackupResult newest = run_backup();
    repository_.remove_object(withdrawn.object_name);
    apply_pruning(repository_, plan_pruning(repository_, newest, kept_count));
  }

  std::string get_restore_error(std::optional<Duration> retention = std::nullopt) const {
    const auto restore =
        capture_failure([&] { return select_backup({.location = location_, .retention = retention}); });
    return restore ? "" : restore.get_error().message;
  }

  std::string location_ = fmt::format("{}/backup-test-{}", testing::TempDir(), getpid());
  std::function<void()> on_next_manifest_;
  std::function<void()> on_next_read_;
  PartId file_id_{7};
  BackupRepository repository_{std::make_unique<ObservedStore>(
      location_,
      [this](const std::string& name) {
        if (name.starts_with("manifests/") && on_next_manifest_) std::exchange(on_next_manifest_, nullptr)();
      },
      [this] {
        if (on_next_read_) std::exchange(on_next_read_, nullptr)();
      })};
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

TEST_F(BackupTest, RunWhoseManifestTheNextRunHasPrunedKeepsTheirCommonFiles) {
  const BackupResult first = run_backup();
  std::optional<BackupResult> second;
  const BackupRepository slow_repository(std::make_unique<ObservedStore>(location_, nullptr, [&] {
    if (second) return;
    second = run_backup();
    apply_pruning(repository_, plan_pruning(repository_, *second, 1));
  }));
  apply_pruning(slow_repository, plan_pruning(slow_repository, first, 1));
  ASSERT_TRUE(second);
  EXPECT_NO_THROW(repository_.verify_contents(repository_.read_manifest(repository_.find_backup({})), {}));
}

TEST_F(BackupTest, RenewsItsLeaseWhileTheStoreIsBusy) {
  std::atomic<int> request_count = 0;
  on_request_ = [&](const HttpRequest& request) { request_count += request.find_parameter("lease") == "1" ? 1 : 0; };
  int renewal_count = 0;
  const BackupRepository repository(std::make_unique<ObservedStore>(location_, [&](const std::string& name) {
    const int first_count = request_count;
    for (int step = 0; step < 2000 && name.starts_with("parts/") && renewal_count < 3; ++step) {
      std::this_thread::sleep_for(5ms);
      renewal_count = request_count - first_count;
    }
  }));
  const NodeClient client = [this](const HttpRequest& request) { return answer_request(request); };
  create_backup(repository, {.cluster_client = client,
                             .connect_to_node = [&](const std::string&) { return NodeClient(client); },
                             .lease_renewal_interval = 1ms});
  EXPECT_GE(renewal_count, 3);
}

TEST_F(BackupTest, VerificationNamesEveryUnreadableObject) {
  map_.shards.push_back(map_.shards[0]);
  const Manifest manifest = run_backup().manifest;
  for (const auto& [name, byte_count] : repository_.list_files()) {
    // Opening a link to itself fails with an error that is not ENOENT, as a bad sector does.
    const std::string path = location_ + "/" + name;
    std::filesystem::remove(path);
    std::filesystem::create_symlink(path, path);
  }
  EXPECT_THAT([&] { repository_.verify_contents(manifest, {}); },
              testing::ThrowsMessage<Failure>(HasSubstr("because of 2 of its objects")));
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

TEST_F(BackupTest, RestoredRetentionOutranksALogThatIsAheadOfTheMap) {
  state_.retention = {2, 24h};
  run_backup();
  EXPECT_EQ(select_backup({.location = location_}).map.get_retention_setting(), state_.retention);
  const ClusterMap map = select_backup({.location = location_, .retention = 90 * 24h}).map;
  EXPECT_EQ(map.retention, 90 * 24h);
  EXPECT_GT(map.get_retention_setting(), state_.retention);
}

TEST(ObjectStore, MisspelledS3UrlIsNoDirectory) {
  for (const char* location : {"s3:/bucket", "S3:bucket/logs"}) EXPECT_THROW(open_object_store(location), Failure);
}

TEST_F(BackupTest, NewerFormatsAreRefused) {
  map_.format_version = kClusterFormatVersion + 1;
  const BackupResult backup = run_backup();
  EXPECT_THAT(get_restore_error(), HasSubstr("this release reads only"));
  std::string bytes;
  append_record(bytes, '\2' + encode_value(backup.manifest));
  make_directory_store(location_)->write_object(backup.entry.object_name, bytes.size(), [&] { return bytes; }, 0s);
  EXPECT_THAT(get_restore_error(), HasSubstr("needs a newer release"));
}

TEST_F(BackupTest, RestoredLogForgetsAReplicaMoveAndRefusesLaterPositions) {
  state_.replicas = {NodeId(7), NodeId(8), NodeId(9)};
  state_.previous_replicas = {NodeId(6), NodeId(8), NodeId(9)};
  const Manifest manifest = run_backup().manifest;
  RestoreSpecification restore = select_backup({.location = location_});
  assign_restored_shards(restore, ClusterId(6), map_.nodes);
  const LogChain chain(make_restored_log(manifest, restore, ShardId(0)));
  const ShardState& state = chain.get_state();
  EXPECT_EQ(get_voters(state), restore.map.shards[0].replicas);
  EXPECT_EQ(state.parts, state_.parts);
  EXPECT_EQ(chain.get_epoch(), restore.map.epoch);
  EXPECT_GT(chain.get_epoch(), Epoch(3));
  EXPECT_EQ(find_invalidating_restore(state, Position(40)), nullptr);
  EXPECT_NE(find_invalidating_restore(state, Position(41)), nullptr);
}

TEST_F(BackupTest, RestoredLogRefusesThePositionsOfLaterEpochsAndOfAnEarlierRestore) {
  const Manifest manifest = run_backup().manifest;
  const auto restore_shard = [&](ClusterId cluster_id) {
    RestoreSpecification restore = select_backup({.location = location_});
    assign_restored_shards(restore, cluster_id, map_.nodes);
    return make_restored_log(manifest, restore, ShardId(0)).state;
  };
  const ShardState first = restore_shard(ClusterId(6));
  const ShardState second = restore_shard(ClusterId(7));
  EXPECT_NE(find_invalidating_restore(second, first.head.position), nullptr);
  for (uint64_t epoch = 3; epoch < 50; ++epoch) {
    ASSERT_NE(find_invalidating_restore(first, Position((epoch * kPositionsPerEpoch) + 1)), nullptr);
  }
}

TEST_F(BackupTest, RestoredLogDoesNotContinueTheOldClustersHashChain) {
  const Manifest manifest = run_backup().manifest;
  RestoreSpecification specification = select_backup({.location = location_});
  assign_restored_shards(specification, ClusterId(6), map_.nodes);
  const Checkpoint checkpoint = make_restored_log(manifest, specification, ShardId(0));
  EXPECT_EQ(LogChain(checkpoint).relate_point(state_.head), ChainRelation::kForked);
}

TEST_F(BackupTest, DamagedManifestStopsThePruningOnlyWhileItIsAmongTheKeptOnes) {
  run_backup();
  const std::string damaged_name = run_backup().entry.object_name;
  std::filesystem::resize_file(location_ + "/" + damaged_name, 20);
  const BackupResult third = run_backup();
  EXPECT_THAT([&] { plan_pruning(repository_, third, 2); }, testing::ThrowsMessage<Failure>(HasSubstr(damaged_name)));
  apply_pruning(repository_, plan_pruning(repository_, run_backup(), 2));
  EXPECT_EQ(repository_.list_backups().size(), 2);
  EXPECT_NO_THROW(repository_.verify_contents(third.manifest, {}));
}

TEST_F(BackupTest, RefusesAMapThatLacksTheRoutingVersionOfAShard) {
  state_.routing.fences = {{RoutingVersion(1), BlockNumber(5)}};
  EXPECT_THAT([&] { run_backup(); }, testing::ThrowsMessage<Failure>(HasSubstr("restore-log")));
  EXPECT_TRUE(repository_.list_backups().empty());
}

TEST_F(BackupTest, PruningDoesNotCountAManifestThatAConcurrentRunWithdraws) {
  for (const size_t kept_count : {1, 2}) {
    run_backup();
    const BackupResult newest = run_backup();
    Manifest concurrent = newest.manifest;
    ++concurrent.start_time_ns;
    const BackupEntry withdrawn = repository_.write_manifest(newest.entry.number, concurrent);
    apply_pruning(repository_, plan_pruning(repository_, newest, kept_count));
    repository_.remove_object(withdrawn.object_name);
    EXPECT_THAT(repository_.list_backups(),
                testing::AllOf(testing::SizeIs(kept_count), testing::Contains(newest.entry)));
  }
}

TEST_F(BackupTest, ManifestThatALaterBackupHasKeptIsNotWithdrawn) {
  run_backup();
  on_next_manifest_ = [this] { apply_pruning(repository_, plan_pruning(repository_, run_backup(), 2)); };
  EXPECT_NO_THROW(run_backup());
  EXPECT_EQ(repository_.list_backups().size(), 2);
}

TEST_F(BackupTest, PruningKeepsItsCountWhileTheSecondOfTwoCollidingRunsIsPaused) {
  const BackupResult first = run_backup();
  std::optional<BackupResult> third;
  on_next_manifest_ = [&] {
    const BackupEntry colliding = repository_.write_manifest(first.entry.number + 1, first.manifest);
    // The run has listed `colliding`, and pauses before it reads that manifest and withdraws its own.
    on_next_read_ = [&, colliding] {
      repository_.remove_object(colliding.object_name);
      third = run_backup();
      apply_pruning(repository_, plan_pruning(repository_, *third, 2));
    };
  };
  const auto paused_run = capture_failure([&] { return run_backup(); });
  if (!paused_run) ASSERT_THAT(paused_run.get_error().message, HasSubstr("this one is discarded"));
  ASSERT_TRUE(third);
  const std::vector<BackupEntry> kept_backups = repository_.list_backups();
  ASSERT_THAT(kept_backups, testing::Contains(third->entry));
  EXPECT_GE(kept_backups.size(), 2);
}

TEST_F(BackupTest, ManifestThatALaterBackupHasKeptIsNotWithdrawnAfterALateCollision) {
  const BackupResult first = run_backup();
  std::optional<BackupEntry> colliding;
  on_next_manifest_ = [&] {
    apply_pruning(repository_, plan_pruning(repository_, run_backup(), 2));
    colliding = repository_.write_manifest(first.entry.number + 1, first.manifest);
  };
  EXPECT_NO_THROW(run_backup());
  ASSERT_TRUE(colliding);
  repository_.remove_object(colliding->object_name);
  EXPECT_EQ(repository_.list_backups().size(), 2);
}

TEST_F(BackupTest, PruningKeepsItsCountWhileACollidingRunIsPausedForTwoBackups) {
  const BackupResult first = run_backup();
  on_next_manifest_ = [&] {
    const BackupEntry colliding = repository_.write_manifest(first.entry.number + 1, first.manifest);
    run_backup();
    repository_.remove_object(colliding.object_name);
    apply_pruning(repository_, plan_pruning(repository_, run_backup(), 3));
  };
  EXPECT_THAT([&] { run_backup(); }, testing::ThrowsMessage<Failure>(HasSubstr("this one is discarded")));
  EXPECT_EQ(repository_.list_backups().size(), 3);
  // The marker of `colliding` is removed too.
  apply_pruning(repository_, plan_pruning(repository_, run_backup(), 3));
  EXPECT_EQ(make_directory_store(location_)->list_objects("manifests", 0s).size(), 3);
}

TEST_F(BackupTest, PruningDoesNotCountAPausedRunWhoseSuccessorsCollideAndWithdraw) {
  const BackupResult first = run_backup();
  on_next_manifest_ = [&] {
    Manifest manifest = first.manifest;
    const BackupEntry left = repository_.write_manifest(first.entry.number + 2, manifest);
    ++manifest.start_time_ns;
    const BackupEntry right = repository_.write_manifest(left.number, manifest);
    const BackupResult newest = run_backup();
    for (const BackupEntry& entry : {left, right}) repository_.remove_object(entry.object_name);
    apply_pruning(repository_, plan_pruning(repository_, newest, 2));
  };
  EXPECT_THROW(run_backup(), Failure);
  EXPECT_EQ(repository_.list_backups().size(), 2);
}

TEST_F(BackupTest, PruningDoesNotCountAPausedRunWhoseSuccessorHasWithdrawn) {
  run_backup();
  run_backup();
  on_next_manifest_ = [&] { prune_after_withdrawn_predecessor(2); };
  EXPECT_THROW(run_backup(), Failure);
  EXPECT_EQ(repository_.list_backups().size(), 2);
}

TEST_F(BackupTest, PruningCountsManifestsThatNameNoPredecessor) {
  const BackupResult first = run_backup();
  for (const uint32_t number : {2, 3, 4}) repository_.write_manifest(number, first.manifest);
  apply_pruning(repository_, plan_pruning(repository_, run_backup(), 3));
  EXPECT_EQ(repository_.list_backups().size(), 3);
}

TEST_F(BackupTest, PruningDoesNotCountTwoPausedRunsWhoseSuccessorHasWithdrawn) {
  run_backup();
  on_next_manifest_ = [&] {
    on_next_manifest_ = [&] { prune_after_withdrawn_predecessor(2); };
    std::ignore = capture_failure([&] { return run_backup(); });
  };
  std::ignore = capture_failure([&] { return run_backup(); });
  const size_t backup_count = repository_.list_backups().size();
  ASSERT_GE(backup_count, 1);
  EXPECT_KNOWN_BUG(EXPECT_GE(backup_count, 2), "backup_count");
}

TEST_F(BackupTest, RepeatedUploadDoesNotKeepAManifestWhoseFilesAreBeingPruned) {
  std::optional<BackupResult> second;
  PrunePlan plan;
  on_next_manifest_ = [&] {
    const BackupEntry entry = repository_.find_backup(std::nullopt);
    const Manifest manifest = repository_.read_manifest(entry);
    file_id_ = PartId(8);
    second = run_backup();
    plan = plan_pruning(repository_, *second, 1);
    apply_pruning(repository_, {.backups = plan.backups});
    // The first run repeats its upload, whose response was lost.
    repository_.write_manifest(entry.number, manifest);
  };
  const auto first = capture_failure([&] { return run_backup(); });
  apply_pruning(repository_, {.files = plan.files});
  ASSERT_TRUE(second);
  EXPECT_EQ(repository_.find_backup(std::nullopt), second->entry);
  EXPECT_NO_THROW(repository_.verify_contents(second->manifest, {}));
  const bool is_refused_or_complete = !first || repository_.list_absent_files(first->manifest).empty();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_refused_or_complete), "is_refused_or_complete");
}

TEST_F(BackupTest, ManifestOfAKilledRunWithAHigherNumberDoesNotHideTheCompleteBackup) {
  Manifest manifest = run_backup().manifest;
  const BackupEntry left = repository_.write_manifest(2, manifest);
  ++manifest.start_time_ns;
  const BackupEntry right = repository_.write_manifest(2, manifest);
  const BackupResult killed = run_backup();
  // Both colliding runs withdraw, and the upload of `killed` arrives only after the next pruning.
  for (const BackupEntry& entry : {left, right, killed.entry}) repository_.remove_object(entry.object_name);
  file_id_ = PartId(8);
  const BackupResult complete = run_backup();
  apply_pruning(repository_, plan_pruning(repository_, complete, 1));
  repository_.write_manifest(killed.entry.number, killed.manifest);
  EXPECT_EQ(repository_.find_backup(complete.entry.number), complete.entry);
  const BackupEntry default_entry = repository_.find_backup(std::nullopt);
  EXPECT_KNOWN_BUG(EXPECT_EQ(default_entry, complete.entry), "default_entry");
}

TEST_F(BackupTest, WinnerOfACollisionCountsAsKept) {
  const BackupResult first = run_backup();
  on_next_manifest_ = [&] { repository_.write_manifest(first.entry.number + 1, first.manifest); };
  EXPECT_THROW(run_backup(), Failure);
  apply_pruning(repository_, plan_pruning(repository_, run_backup(), 2));
  EXPECT_EQ(make_directory_store(location_)->list_objects("manifests", 0s).size(), 2);
}

TEST_F(BackupTest, ManifestOfAKilledConcurrentRunDoesNotHideTheCompleteBackup) {
  const BackupResult complete = run_backup();
  for (const int64_t offset_ns : {-1, 1}) {
    Manifest incomplete = complete.manifest;
    incomplete.start_time_ns += offset_ns;
    incomplete.shards[0].files[0].id = PartId(8);
    repository_.write_manifest(complete.entry.number, incomplete);
    EXPECT_EQ(repository_.find_backup(std::nullopt), complete.entry);
  }
}

TEST_F(BackupTest, RepeatsAnImageUntilItHasTheFenceOfARoutingChange) {
  map_.shards.resize(2, map_.shards[0]);
  map_.shards_per_group = 1;
  int lease_count = 0;
  on_request_ = [&](const HttpRequest& request) {
    if (!request.path.ends_with("lease")) return;
    // A service is widened, which adds no shard, and the shards log that one round later than the map.
    if (++lease_count == 2) map_.routing_changes = {{.spreads = {{.service_hash = 1, .shard_count = 2}}}};
    if (lease_count == 5) state_.routing = {{{RoutingVersion(1), state_.blocks.last}}, map_.routing_changes};
  };
  const Manifest manifest = run_backup().manifest;
  for (const ShardImage& image : manifest.shards) {
    EXPECT_EQ(decode_value<ShardState>(image.state).routing.get_fence_version(), RoutingVersion(1));
  }
}

TEST_F(BackupTest, TakesAShardThatCannotLogItsFenceOnceItHasStoppedGrowing) {
  map_.shards.resize(2, map_.shards[0]);
  map_.shards_per_group = 1;
  state_.routing.changes = map_.routing_changes = {{.spreads = {{.service_hash = 1, .shard_count = 2}}}};
  int lease_count = 0;
  on_request_ = [&](const HttpRequest& request) {
    if (request.path.ends_with("lease") && ++lease_count <= 6) state_.blocks.last = state_.blocks.last + 1;
  };
  const Manifest manifest = run_backup(5s).manifest;
  for (const ShardImage& image : manifest.shards) {
    EXPECT_EQ(decode_value<ShardState>(image.state).blocks.last, BlockNumber(15));
  }
}

TEST_F(BackupTest, VerificationNamesEveryMissingObject) {
  Manifest manifest = run_backup().manifest;
  for (uint64_t id = 100; id < 150; ++id) manifest.shards[0].files.push_back({PartId(id), 1, 1});
  EXPECT_THAT(
      [&] { repository_.verify_contents(manifest, {}); },
      testing::ThrowsMessage<Failure>(HasSubstr(format_object_name(ShardId(0), manifest.shards[0].files.back()))));
}

}  // namespace
}  // namespace wintrail
