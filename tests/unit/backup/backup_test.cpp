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
#include "shard_state/log_report.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr std::string_view kFileContents = "the bytes of a part";

// Calls `on_write` after each object that it overwrites.
class ObservedStore final : public ObjectStore {
 public:
  ObservedStore(const std::string& path, std::function<void(const std::string&)> on_write)
      : store_(make_directory_store(path)), on_write_(std::move(on_write)) {}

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
  bool create_object(const std::string& name, std::string_view bytes, Duration retry_timeout) override {
    return store_->create_object(name, bytes, retry_timeout);
  }
  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    store_->read_object(name, offset, sink);
  }
  std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count, Duration timeout) override {
    return store_->read_range(name, offset, byte_count, timeout);
  }
  void remove_object(const std::string& name) override { store_->remove_object(name); }

 private:
  std::unique_ptr<ObjectStore> store_;
  std::function<void(const std::string&)> on_write_;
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

TEST_F(BackupTest, ReadsALargeStateInChunks) {
  state_.indexed_tenants.assign(5000, {std::string(150, 't'), {100, 1}});
  const std::string lease = answer_request({.path = "lease"});
  const NodeClient client = [&](const HttpRequest& request) {
    if (request.path.ends_with("lease")) return encode_value(BackupLease{.id = 1, .encoded_byte_count = lease.size()});
    if (request.find_parameter("file") != fmt::to_string(kLeaseFileId.value)) return answer_request(request);
    return lease.substr(std::stoul(std::string(request.find_parameter("offset").value_or(""))), 100'000);
  };
  const BackupResult result = create_backup(
      repository_,
      {.cluster_client = client, .connect_to_node = [&](const std::string&) { return NodeClient(client); }});
  EXPECT_EQ(repository_.read_manifest(result.entry).shards.at(0).state, encode_value(state_));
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

TEST_F(BackupTest, RenewsItsLeaseWhileTheStoreIsBusy) {
  std::atomic<int> request_count = 0;
  // A read of any byte could fail, and so end the lease.
  on_request_ = [&](const HttpRequest& request) {
    request_count += request.find_parameter("lease") == "1" && request.find_parameter("length") == "0" ? 1 : 0;
  };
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

TEST_F(BackupTest, LinesPastATenantsRetentionSuspendTheExpiry) {
  map_.tenant_retentions = {{"short", 7 * 24h}, {"long", 365 * 24h}};
  for (const int age_days : {6, 8, 40}) {
    set_part_age(age_days * 24h);
    run_backup();
    const ClusterMap map = select_backup({.location = location_}).map;
    EXPECT_EQ(map.tenant_retentions, map_.tenant_retentions);
    EXPECT_EQ(map.is_expiry_suspended, age_days > 7);
  }
  EXPECT_TRUE(select_backup({.location = location_, .retention = 90 * 24h}).map.is_expiry_suspended);
}

TEST_F(BackupTest, RestoredRetentionOutranksALogThatIsAheadOfTheMap) {
  state_.retention = {2, 24h};
  run_backup();
  EXPECT_EQ(select_backup({.location = location_}).map.get_retention_setting(), state_.retention);
  const ClusterMap map = select_backup({.location = location_, .retention = 90 * 24h}).map;
  EXPECT_EQ(map.retention, 90 * 24h);
  EXPECT_GT(map.retention_version, state_.retention.version);
}

TEST_F(BackupTest, RestoredClusterInheritsNoUnfinishedRecovery) {
  map_.quarantine_run_count = 7;
  run_backup();
  RestoreSpecification restore = select_backup({.location = location_});
  assign_restored_shards(restore, ClusterId(6), map_.nodes);
  EXPECT_EQ(restore.map.quarantine_run_count, 8);
}

TEST_F(BackupTest, NewerFormatsAreRefused) {
  map_.format_version = kClusterFormatVersion + 1;
  const BackupResult backup = run_backup();
  EXPECT_THAT(get_restore_error(), HasSubstr("this release reads only"));
  std::string bytes;
  append_record(bytes, '\3' + encode_value(backup.manifest));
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

TEST_F(BackupTest, RestoredLogHasTheTimeOfTheCheckForExpiredLines) {
  const Manifest manifest = run_backup().manifest;
  RestoreSpecification specification = select_backup({.location = location_});
  assign_restored_shards(specification, ClusterId(6), map_.nodes);
  const ShardState state = make_restored_log(manifest, specification, ShardId(0)).state;
  EXPECT_GE(state.epoch_starts.back().unix_time_ms, manifest.start_time_ns / 1'000'000);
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
  EXPECT_THAT([&] { repository_.verify_contents(manifest, {}); },
              testing::ThrowsMessage<Failure>(HasSubstr(format_object_name(manifest.list_files().back()))));
}

}  // namespace
}  // namespace wintrail
