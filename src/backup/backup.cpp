#include "backup/backup.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <thread>

#include "common/encoding.h"
#include "coordination/cluster_map.h"
#include "coordination/routing.h"
#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

constexpr uint64_t kMaxChunkBytes = uint64_t{1} << 20;
// Each job requests a chunk this often even at a low bandwidth, which keeps its progress visible.
constexpr uint64_t kMinChunksPerSecond = 8;
// The round trips to object storage limit each to about 20 MB/s.
constexpr uint32_t kRemoteFilesPerShard = 4;

HttpRequest make_request(std::string method, std::string_view name,
                         std::initializer_list<std::pair<const char*, uint64_t>> parameters = {}) {
  HttpRequest request{.method = std::move(method), .path = fmt::format("/api/v1/admin/backup/{}", name)};
  for (const auto& [key, value] : parameters) request.parameters.emplace_back(key, fmt::to_string(value));
  return request;
}

// A piece that follows a routing change omits the rows that a former shard stored before its fence. So an image that
// ends before a fence may lack rows that another image's batch keys count as stored.
std::vector<ShardId> list_outdated_shards(const std::vector<ShardImage>& images, const ClusterMap& map) {
  const ShardRouter router(map);
  std::vector<ShardId> shards;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const RoutingProgress required{router.get_fence_version(shard),
                                   shard == ShardId(0) ? map.get_routing_version() : RoutingVersion(0)};
    if (shard.value >= images.size() ||
        !decode_value<ShardState>(images[shard.value].state).routing.get_progress().covers(required)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

// No line reaches a new group before a former one has logged the fence, so a map that has every fence has every shard.
void check_map_covers_images(const ClusterMap& map, const std::vector<ShardImage>& images) {
  for (const ShardImage& image : images) {
    const RoutingVersion version = decode_value<ShardState>(image.state).routing.get_fence_version();
    check_routing_version(map, version).throw_if_error();
  }
}

std::vector<BlockNumber> list_last_blocks(const std::vector<ShardImage>& images) {
  std::vector<BlockNumber> blocks(images.size());
  std::ranges::transform(images, blocks.begin(),
                         [](const ShardImage& image) { return decode_value<ShardState>(image.state).blocks.last; });
  return blocks;
}

class BackupRun {
 public:
  BackupRun(const BackupRepository& repository, const BackupOptions& options)
      : repository_(repository), options_(options), pool_(options.transfer, options.expected_bytes) {}

  BackupResult run_backup() {
    Manifest manifest{.start_time_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns};
    manifest.cluster_map = read_cluster_map();
    manifest.cluster_id = map_.cluster_id;
    const bool is_exclusive = repository_.supports_exclusive_creation();
    if (!is_exclusive && options_.is_followed_by_pruning) {
      throw_failure(ErrorCode::kUnsupported,
                    "--keep needs conditional writes (If-None-Match, or hard links in a directory), which {} lacks; "
                    "omit --keep, or use another location",
                    repository_.get_location());
    }
    read_predecessor();
    stored_files_ = repository_.list_reusable_files();
    copy_shards(manifest);
    for (const StoredFile& stored : manifest.list_files()) {
      manifest.backup_numbers.push_back(locate_file(stored.shard, stored.file).backup_number);
    }
    BackupEntry entry = commit_manifest(manifest, is_exclusive);
    return {std::move(entry), std::move(manifest), pool_.get_progress()};
  }

 private:
  // Sets number_ and inherited_numbers_, and checks that the location is this cluster's.
  void read_predecessor() {
    // A tombstone comes last if a user or a lifecycle rule has removed the manifests after it.
    number_ = repository_.get_next_number();
    const std::vector<BackupEntry> entries = repository_.list_backups();
    for (const BackupEntry& entry : std::views::reverse(entries)) {
      const auto manifest = capture_failure([&] { return repository_.read_manifest(entry); });
      // A damaged backup must not prevent its replacement.
      if (!manifest && manifest.get_error().code == ErrorCode::kNotFound) continue;
      check_same_cluster(*manifest);
      if (entry != entries.back() || entry.number + 1 != number_) return;
      for (const StoredFile& stored : manifest->list_files()) {
        inherited_numbers_[format_object_name({stored.shard, stored.file})] = stored.backup_number;
      }
      return;
    }
  }

  void check_same_cluster(const Manifest& manifest) const {
    if (manifest.cluster_id != map_.cluster_id) {
      throw_failure(ErrorCode::kConflict, "{} holds the backups of cluster {:016x}, not {:016x}; use another location",
                    repository_.get_location(), manifest.cluster_id, map_.cluster_id);
    }
    if (map_.bootstrap_id != 0 && decode_value<ClusterMap>(manifest.cluster_map).bootstrap_id != map_.bootstrap_id) {
      throw_failure(ErrorCode::kConflict,
                    "{} holds the backups of a cluster that `bootstrap --repeat` has replaced; use another location",
                    repository_.get_location());
    }
  }

  StoredFile locate_file(ShardId shard, const ShardFile& file) const {
    const auto inherited = inherited_numbers_.find(format_object_name({shard, file}));
    return {shard, file, inherited == inherited_numbers_.end() ? number_ : inherited->second};
  }

  // Repeats until the images agree with a map that was read after all of them. A repetition copies only new files.
  void copy_shards(Manifest& manifest) {
    Backoff backoff(options_.transfer.retry_timeout);
    for (std::vector<ShardId> shards = list_outdated_shards({}, map_); !shards.empty();) {
      const ClusterMap previous_map = map_;
      const std::vector<BlockNumber> previous_blocks = list_last_blocks(manifest.shards);
      manifest.shards.resize(map_.shards.size());
      pool_.run_jobs(0, shards.size(),
                     [&](size_t index) { manifest.shards[shards[index].value] = copy_shard(shards[index]); });
      manifest.cluster_map = read_cluster_map();
      // restore-log may have abandoned the history of an image.
      if (map_.epoch != previous_map.epoch) manifest.shards.clear();
      check_map_covers_images(map_, manifest.shards);
      shards = list_outdated_shards(manifest.shards, map_);
      if (manifest.shards.size() != map_.shards.size() || map_.routing_changes != previous_map.routing_changes) {
        backoff.record_progress();
      } else if (list_last_blocks(manifest.shards) == previous_blocks &&
                 decode_value<ShardState>(manifest.shards[0].state).routing.changes == map_.routing_changes) {
        // A shard with one replica cannot log its fence. Its image is newer than every piece that could rely on it.
        return;
      } else if (!shards.empty()) {
        backoff.wait_after_failure(make_error(ErrorCode::kUnreachable, "shard {} has not logged routing version {} yet",
                                              shards.front(), map_.get_routing_version()));
      }
    }
  }

  // Returns it encoded.
  std::string read_cluster_map() {
    const std::scoped_lock lock(map_mutex_);
    std::string bytes = options_.cluster_client(make_request("GET", "map"));
    auto map = decode_value<ClusterMap>(bytes);
    if (!map_.shards.empty() && map.cluster_id != map_.cluster_id) {
      throw_failure(ErrorCode::kConflict, "the URLs lead to two clusters: {:016x} and {:016x}", map_.cluster_id,
                    map.cluster_id);
    }
    map_ = std::move(map);
    return bytes;
  }

  // The writer comes last, because it is the busiest.
  std::vector<NodeRecord> list_sources(ShardId shard) {
    const std::scoped_lock lock(map_mutex_);
    std::vector<NodeRecord> sources;
    for (const NodeId node : map_.shards.at(shard.value).replicas) sources.push_back(map_.nodes.at(node.value));
    std::ranges::rotate(sources, sources.begin() + 1);
    return sources;
  }

  // Another replica may have merged the files of a failed attempt, so each attempt copies an image of its own.
  ShardImage copy_shard(ShardId shard) {
    Backoff backoff(options_.transfer.retry_timeout);
    std::set<PartId> finished_files;
    while (true) {
      std::string errors;
      for (const NodeRecord& source : list_sources(shard)) {
        const size_t finished_count = finished_files.size();
        auto image = capture_failure([&] { return copy_image(shard, source, finished_files); });
        if (image || image.get_error().code != ErrorCode::kUnreachable) return std::move(*image);
        if (finished_files.size() > finished_count) backoff.record_progress();
        errors += fmt::format("\n{}: {}", source.name, image.get_error().message);
      }
      pool_.throttle_bytes(0);
      backoff.wait_after_failure(make_error(ErrorCode::kUnreachable, "cannot copy shard {}:{}", shard, errors));
      // The replicas may have moved.
      std::ignore = capture_failure([&] { read_cluster_map(); });
    }
  }

  ShardImage copy_image(ShardId shard, const NodeRecord& source, std::set<PartId>& finished_files) {
    const NodeClient client = connect_to_source(source);
    auto lease = decode_value<BackupLease>(client(
        make_request("POST", "lease",
                     {{"cluster", get_cluster_id().value}, {"shard", shard.value}, {"length", get_chunk_bytes()}})));
    HttpRequest release = make_request("POST", "release", {{"lease", lease.id}});
    const absl::Cleanup release_lease = [&] { std::ignore = capture_failure([&] { client(release); }); };
    if (lease.encoded_byte_count > 0) lease = read_lease(lease, client);
    const std::jthread renewer([&](const std::stop_token& stop) { renew_lease(source, lease, stop); });
    std::mutex mutex;
    const auto copy_file = [&](const ShardFile& file, const NodeClient& file_client) {
      const Status status = capture_failure([&] { store_file(locate_file(shard, file), file_client, lease.id); });
      const std::scoped_lock lock(mutex);
      if (!status && status.get_error().code == ErrorCode::kCorrupt) {
        if (release.parameters.size() == 1)
          release.parameters.emplace_back("suspect_file", fmt::to_string(file.id.value));
        throw Failure({ErrorCode::kUnreachable, status.get_error().message});
      }
      status.throw_if_error();
      finished_files.insert(file.id);
    };
    std::vector<ShardFile> remote_files;
    for (const ShardFile& file : lease.image.files) {
      if (finished_files.contains(file.id)) continue;
      lease.remote_ids.contains(file.id) ? remote_files.push_back(file) : copy_file(file, client);
    }
    if (!remote_files.empty()) {
      TransferPool({.concurrency = kRemoteFilesPerShard}, 0).run_jobs(0, remote_files.size(), [&](size_t index) {
        copy_file(remote_files[index], connect_to_source(source));
      });
    }
    return lease.image;
  }

  // Any read renews a lease, but one that fails on a damaged file ends it, so this one has no bytes. Release 0.4.0
  // renews the lease and then refuses that. After a failure, the transfer finds out for itself whether the lease has
  // ended.
  void renew_lease(const NodeRecord& source, const BackupLease& lease, const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!lease.image.files.empty() &&
           !stopped.wait_for(lock, stop, options_.lease_renewal_interval, [&] { return stop.stop_requested(); })) {
      const uint64_t file_id = lease.image.files.front().id.value;
      std::ignore = capture_failure([&] {
        connect_to_source(source)(
            make_request("GET", "file", {{"lease", lease.id}, {"file", file_id}, {"offset", 0}, {"length", 0}}));
      });
    }
  }

  // Whatever one node refuses, another may serve.
  NodeClient connect_to_source(const NodeRecord& source) const {
    return [client = options_.connect_to_node(source.url)](HttpRequest request) {
      auto body = capture_failure([&] { return client(std::move(request)); });
      if (body) return std::move(*body);
      const std::string& message = body.get_error().message;
      throw Failure({ErrorCode::kUnreachable, message.substr(0, message.find('\n'))});
    };
  }

  uint64_t get_chunk_bytes() const {
    const TransferOptions& transfer = options_.transfer;
    const uint64_t throttled_bytes = (transfer.bytes_per_second / (transfer.concurrency * kMinChunksPerSecond)) + 1;
    return transfer.bytes_per_second == 0 ? kMaxChunkBytes : std::min(throttled_bytes, kMaxChunkBytes);
  }

  std::string read_chunk(const NodeClient& client, uint64_t lease_id, PartId file_id, uint64_t offset) const {
    return client(make_request(
        "GET", "file",
        {{"lease", lease_id}, {"file", file_id.value}, {"offset", offset}, {"length", get_chunk_bytes()}}));
  }

  // A shard's state grows with its parts and tenants, so no single request can be expected to carry it in time.
  BackupLease read_lease(const BackupLease& header, const NodeClient& client) const {
    std::string bytes;
    while (bytes.size() < header.encoded_byte_count) bytes += read_chunk(client, header.id, kLeaseFileId, bytes.size());
    return decode_value<BackupLease>(bytes);
  }

  void store_file(const StoredFile& stored, const NodeClient& client, uint64_t lease_id) {
    const ShardFile& file = stored.file;
    if (is_file_stored(stored)) return pool_.record_reused_bytes(file.byte_count);
    uint64_t offset = 0;
    repository_.write_file(stored, [&] {
      std::string chunk = read_chunk(client, lease_id, file.id, offset);
      offset += chunk.size();
      pool_.record_copied_bytes(chunk.size());
      return chunk;
    });
    const std::scoped_lock lock(files_mutex_);
    stored_files_[format_object_name(stored)] = file.byte_count;
  }

  bool is_file_stored(const StoredFile& stored) {
    {
      const std::scoped_lock lock(files_mutex_);
      const auto object = stored_files_.find(format_object_name(stored));
      if (object == stored_files_.end() || object->second != stored.file.byte_count) return false;
    }
    if (!options_.verifies_reused_files) return true;
    const Status status = capture_failure([&] {
      repository_.verify_file(stored, options_.transfer.retry_timeout,
                              [this](std::string_view bytes) { pool_.throttle_bytes(bytes.size()); });
    });
    if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
    return static_cast<bool>(status);
  }

  ClusterId get_cluster_id() {
    const std::scoped_lock lock(map_mutex_);
    return map_.cluster_id;
  }

  BackupEntry commit_manifest(const Manifest& manifest, bool is_exclusive) const {
    // The run that has taken the number may have pruned these files, which is no damage.
    const std::vector<std::string> absent_files = repository_.list_absent_files(manifest);
    const std::vector<BackupEntry> entries = repository_.list_backups();
    if (entries.empty() || entries.back().number < number_) {
      if (!absent_files.empty()) repository_.check_presence(manifest);
      if (auto entry = repository_.commit_manifest(number_, manifest, is_exclusive)) return std::move(*entry);
    }
    throw_failure(ErrorCode::kConflict, "another backup to {} completed while this one ran, so this one is discarded",
                  repository_.get_location());
  }

  const BackupRepository& repository_;
  const BackupOptions& options_;
  TransferPool pool_;
  std::mutex map_mutex_;
  ClusterMap map_;
  uint32_t number_ = 0;
  // StoredFile::backup_number of the previous backup's files, by their object names without a number.
  std::map<std::string, uint32_t> inherited_numbers_;
  std::mutex files_mutex_;
  ObjectSizes stored_files_;
};

}  // namespace

BackupResult create_backup(const BackupRepository& repository, const BackupOptions& options) {
  return BackupRun(repository, options).run_backup();
}

PrunePlan plan_pruning(const BackupRepository& repository, const BackupResult& newest, size_t kept_count) {
  PrunePlan plan{.files = repository.list_files(newest.entry.number)};
  const auto keep_files = [&](const Manifest& manifest) {
    for (const StoredFile& stored : manifest.list_files()) plan.files.erase(format_object_name(stored));
  };
  // A later backup may need these even if it has pruned their manifest.
  keep_files(newest.manifest);
  std::set<uint32_t> kept_numbers = {newest.entry.number};
  const std::vector<BackupEntry> entries = repository.list_backups();
  for (const BackupEntry& entry : std::views::reverse(entries)) {
    if (entry.number > newest.entry.number || entry == newest.entry) continue;
    if (kept_numbers.size() < kept_count) kept_numbers.insert(entry.number);
    if (!kept_numbers.contains(entry.number)) {
      plan.backups.push_back(entry);
    } else if (const std::optional<Manifest> manifest = repository.find_manifest(entry)) {
      keep_files(*manifest);
    }
  }
  return plan;
}

void apply_pruning(const BackupRepository& repository, const PrunePlan& plan) {
  // Manifests go first, so that an interruption leaves no backup without its files.
  for (const BackupEntry& entry : plan.backups) repository.prune_manifest(entry);
  for (const auto& [name, byte_count] : plan.files) repository.remove_object(name);
}

}  // namespace wintrail
