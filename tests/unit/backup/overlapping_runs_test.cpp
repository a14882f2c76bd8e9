// Runs of `backup --keep` that overlap, pause, lose responses and are killed, in seeded interleavings.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <semaphore>
#include <thread>

#include "backup/backup.h"
#include "common/checksum.h"
#include "common/encoding.h"
#include "coordination/cluster_map.h"
#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

using Objects = std::map<std::string, std::string>;

constexpr std::string_view kFileContents = "the bytes of a part";

// Calls `before_request` before each request, which is atomic.
class MemoryStore final : public ObjectStore {
 public:
  explicit MemoryStore(
      Objects& objects, std::function<void()> before_request = [] {})
      : objects_(objects), before_request_(std::move(before_request)) {}

  std::string get_location() const override { return "memory"; }
  ObjectSizes list_objects(const std::string& directory, Duration /*retry_timeout*/) override {
    before_request_();
    ObjectSizes sizes;
    for (const auto& [name, bytes] : objects_) {
      if (name.starts_with(directory)) sizes[name] = bytes.size();
    }
    return sizes;
  }
  uint64_t get_object_size(const std::string& name, Duration /*retry_timeout*/) override {
    return get_object(name).size();
  }
  void write_object(const std::string& name, uint64_t /*byte_count*/, const ChunkSource& source,
                    Duration /*retry_timeout*/) override {
    const std::string bytes = source();
    for (int attempt = loses_responses ? 0 : 1; attempt < 2; ++attempt) {
      before_request_();
      objects_[name] = bytes;
    }
  }
  bool create_object(const std::string& name, std::string_view bytes, Duration /*retry_timeout*/) override {
    bool is_created = false;
    for (int attempt = loses_responses ? 0 : 1; attempt < 2; ++attempt) {
      before_request_();
      if (ignores_conditions) objects_.erase(name);
      is_created = objects_.emplace(name, bytes).second;
    }
    return is_created;
  }
  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    sink(get_object(name).substr(offset));
  }
  std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count, Duration /*timeout*/) override {
    return get_object(name).substr(offset, byte_count);
  }
  void remove_object(const std::string& name) override {
    before_request_();
    objects_.erase(name);
  }

  bool loses_responses = false;
  bool ignores_conditions = false;

 private:
  std::string get_object(const std::string& name) {
    before_request_();
    if (!objects_.contains(name)) throw_failure(ErrorCode::kNotFound, "{} is missing", name);
    return objects_.at(name);
  }

  Objects& objects_;
  std::function<void()> before_request_;
};

// The cluster has one shard with the files `file_ids`.
BackupOptions make_options(const std::vector<uint64_t>& file_ids, bool is_followed_by_pruning = true) {
  const NodeClient client = [file_ids](const HttpRequest& request) {
    if (request.path.ends_with("file")) return std::string(kFileContents);
    if (request.path.ends_with("map")) {
      return encode_value(ClusterMap{.cluster_id = ClusterId(5), .nodes = {{}}, .shards = {{.replicas = {NodeId(0)}}}});
    }
    BackupLease lease{1, {.state = encode_value(ShardState())}};
    for (const uint64_t id : file_ids) {
      lease.image.files.push_back({PartId(id), kFileContents.size(), compute_checksum(kFileContents)});
    }
    return encode_value(lease);
  };
  return {.transfer = {.concurrency = 1, .retry_timeout = 0s},
          .is_followed_by_pruning = is_followed_by_pruning,
          .cluster_client = client,
          .connect_to_node = [client](const std::string&) { return NodeClient(client); }};
}

// One command, in a thread that sends a request only when it is told to.
class SteppedRun {
 public:
  SteppedRun(Objects& objects, const BackupOptions& options, size_t kept_count, bool loses_responses)
      : thread_([=, this, &objects] {
          auto store = std::make_unique<MemoryStore>(objects, [this] {
            if (!is_killed_) wait_for_step();
            if (is_killed_) throw_failure(ErrorCode::kInternal, "killed");
          });
          store->loses_responses = loses_responses;
          const BackupRepository repository(std::move(store), 0s);
          status = capture_failure([&] {
            result = create_backup(repository, options);
            apply_pruning(repository, plan_pruning(repository, *result, kept_count));
          });
          paused_.release();
        }) {
    paused_.acquire();
  }
  ~SteppedRun() {
    is_killed_ = true;
    resumed_.release();
  }

  void run_request() {
    resumed_.release();
    paused_.acquire();
  }

  std::optional<BackupResult> result;
  std::optional<Status> status;

 private:
  void wait_for_step() {
    paused_.release();
    resumed_.acquire();
  }

  std::counting_semaphore<> resumed_{0};
  std::counting_semaphore<> paused_{0};
  std::atomic<bool> is_killed_ = false;
  std::jthread thread_;
};

// Every listed backup is complete, the newest `kept_count` numbers are listed, and no number ever changes its manifest.
void check_repository(Objects& objects, size_t kept_count, std::map<uint32_t, std::string>& manifests) {
  const BackupRepository repository(std::make_unique<MemoryStore>(objects));
  std::set<uint32_t> numbers;
  for (const BackupEntry& entry : repository.list_backups()) {
    ASSERT_THAT(repository.list_absent_files(repository.read_manifest(entry)), testing::IsEmpty());
    const std::string& bytes = objects.at(entry.object_name);
    ASSERT_EQ(manifests.emplace(entry.number, bytes).first->second, bytes);
    numbers.insert(entry.number);
  }
  for (size_t age = 0; age < std::min(kept_count, manifests.size()); ++age) {
    ASSERT_TRUE(numbers.contains(manifests.size() - age));
  }
}

TEST(OverlappingRuns, KeepEveryListedBackupComplete) {
  size_t discarded_count = 0;
  size_t backup_count = 0;
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const size_t kept_count = 1 + (seed % 3);
    Objects objects;
    std::map<uint32_t, std::string> manifests;
    std::array<std::unique_ptr<SteppedRun>, 4> runs;
    for (int turn = 0; turn < 60; ++turn) {
      std::unique_ptr<SteppedRun>& run = runs[random() % runs.size()];
      if (!run || run->status || random() % 20 == 0) {
        // A file can return, because replicas merge at different times.
        const BackupOptions options = make_options({random() % 2, 2 + (random() % 3)});
        run = std::make_unique<SteppedRun>(objects, options, kept_count, random() % 3 == 0);
      }
      for (uint32_t count = 1U << (random() % 6); count > 0 && !run->status; --count) {
        run->run_request();
        ASSERT_NO_FATAL_FAILURE(check_repository(objects, kept_count, manifests));
      }
      if (run->result) ASSERT_EQ(manifests.at(run->result->entry.number), encode_manifest(run->result->manifest));
      if (run->status && !*run->status) {
        ASSERT_THAT(run->status->get_error().message, testing::HasSubstr("this one is discarded"));
        ++discarded_count;
      }
    }
    backup_count += manifests.size();
  }
  EXPECT_GT(discarded_count, 100);
  EXPECT_GT(backup_count, 100);
}

TEST(OverlappingRuns, RunWhoseResponseIsLostRecognizesItsOwnManifest) {
  Objects objects;
  auto store = std::make_unique<MemoryStore>(objects);
  store->loses_responses = true;
  EXPECT_EQ(create_backup(BackupRepository(std::move(store)), make_options({1})).entry.number, 1);
}

TEST(OverlappingRuns, PruningRemovesTheFilesOfADiscardedRun) {
  Objects objects;
  const BackupRepository repository(std::make_unique<MemoryStore>(objects));
  SteppedRun loser(objects, make_options({1}), 1, /*loses_responses=*/false);
  while (repository.list_files().empty()) loser.run_request();
  apply_pruning(repository, plan_pruning(repository, create_backup(repository, make_options({2})), 1));
  EXPECT_EQ(repository.list_files().size(), 1);
}

TEST(OverlappingRuns, NumberFollowsTheTombstonesIfAUserHasRemovedTheLastManifest) {
  Objects objects;
  const BackupRepository repository(std::make_unique<MemoryStore>(objects));
  create_backup(repository, make_options({1}));
  const BackupResult second = create_backup(repository, make_options({1}));
  apply_pruning(repository, plan_pruning(repository, second, 1));
  objects.erase(second.entry.object_name);
  const BackupResult result = create_backup(repository, make_options({1}));
  EXPECT_THAT(repository.list_backups(), testing::ElementsAre(result.entry));
  repository.verify_contents(result.manifest, {});
}

TEST(OverlappingRuns, StoreWithoutConditionalWritesKeepsEachRunsManifestAndRefusesPruning) {
  Objects objects;
  auto store = std::make_unique<MemoryStore>(objects);
  store->ignores_conditions = true;
  const BackupRepository repository(std::move(store));
  EXPECT_THAT([&] { create_backup(repository, make_options({1})); },
              testing::ThrowsMessage<Failure>(testing::HasSubstr("--keep needs conditional writes")));
  EXPECT_THAT(repository.list_files(), testing::IsEmpty());
  const BackupResult first = create_backup(repository, make_options({1}, /*is_followed_by_pruning=*/false));
  Manifest concurrent = first.manifest;
  ++concurrent.start_time_ns;
  repository.commit_manifest(first.entry.number, concurrent, /*is_exclusive=*/false);
  EXPECT_EQ(repository.read_manifest(first.entry).start_time_ns, first.manifest.start_time_ns);
}

TEST(OverlappingRuns, ManifestOfAnEarlierReleasesKilledRunDoesNotHideTheCompleteBackup) {
  Objects objects;
  const BackupRepository repository(std::make_unique<MemoryStore>(objects));
  const BackupResult complete = create_backup(repository, make_options({1}));
  Manifest incomplete = complete.manifest;
  incomplete.shards[0].files[0].id = PartId(8);
  repository.commit_manifest(complete.entry.number, incomplete, /*is_exclusive=*/false);
  ASSERT_NE(repository.list_backups().back(), complete.entry);
  EXPECT_EQ(repository.find_backup(std::nullopt), complete.entry);
}

TEST(OverlappingRuns, FilesOfAnEarlierReleaseAreReusedAndPruned) {
  Objects objects;
  const BackupRepository repository(std::make_unique<MemoryStore>(objects));
  Manifest old_manifest = create_backup(repository, make_options({1, 2})).manifest;
  objects.clear();
  old_manifest.backup_numbers.clear();
  for (const StoredFile& stored : old_manifest.list_files()) objects[format_object_name(stored)] = kFileContents;
  repository.commit_manifest(1, old_manifest, /*is_exclusive=*/false);
  const BackupResult result = create_backup(repository, make_options({2, 3}));
  EXPECT_EQ(result.progress.copied_bytes, kFileContents.size());
  apply_pruning(repository, plan_pruning(repository, result, 1));
  EXPECT_THAT(repository.list_backups(), testing::ElementsAre(result.entry));
  EXPECT_EQ(repository.list_files().size(), 2);
  repository.verify_contents(result.manifest, {});
}

}  // namespace
}  // namespace wintrail
