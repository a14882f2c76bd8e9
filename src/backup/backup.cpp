#include "backup/backup.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "common/encoding.h"
#include "coordination/cluster_map.h"

namespace wintrail {
namespace {

constexpr uint64_t kMaxChunkBytes = uint64_t{1} << 20;
// Each job requests a chunk this often even at a low bandwidth, which keeps its lease and its upload alive.
constexpr uint64_t kMinChunksPerSecond = 8;

HttpRequest make_request(std::string method, std::string_view name,
                         std::initializer_list<std::pair<const char*, uint64_t>> parameters = {}) {
  HttpRequest request{.method = std::move(method), .path = fmt::format("/api/v1/admin/backup/{}", name)};
  for (const auto& [key, value] : parameters) request.parameters.emplace_back(key, fmt::to_string(value));
  return request;
}

class BackupRun {
 public:
  BackupRun(const BackupRepository& repository, const BackupOptions& options)
      : repository_(repository), options_(options), pool_(options.transfer, options.expected_bytes) {}

  BackupResult run_backup() {
    Manifest manifest{.start_time_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns};
    manifest.cluster_map = read_cluster_map();
    manifest.cluster_id = map_.cluster_id;
    const std::vector<BackupEntry> earlier_backups = repository_.list_backups();
    if (!earlier_backups.empty() && earlier_backups.back().cluster_id != map_.cluster_id) {
      throw_failure(ErrorCode::kConflict, "{} holds the backups of cluster {:016x}, not {:016x}; use another location",
                    repository_.get_location(), earlier_backups.back().cluster_id, map_.cluster_id);
    }
    stored_files_ = repository_.list_files();
    // Shards may be added meanwhile.
    while (manifest.shards.size() < map_.shards.size()) {
      const size_t first_shard = manifest.shards.size();
      manifest.shards.resize(map_.shards.size());
      pool_.run_jobs(first_shard, manifest.shards.size(),
                     [&](size_t shard) { manifest.shards[shard] = copy_shard(ShardId(shard)); });
      manifest.cluster_map = read_cluster_map();
    }
    BackupEntry entry = commit_manifest(manifest, earlier_backups);
    return {std::move(entry), std::move(manifest), pool_.get_progress(), std::move(stored_files_)};
  }

 private:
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
    const auto lease = decode_value<BackupLease>(
        client(make_request("POST", "lease", {{"cluster", get_cluster_id().value}, {"shard", shard.value}})));
    HttpRequest release = make_request("POST", "release", {{"lease", lease.id}});
    const absl::Cleanup release_lease = [&] { std::ignore = capture_failure([&] { client(release); }); };
    for (const ShardFile& file : lease.image.files) {
      if (finished_files.contains(file.id)) continue;
      const Status status = capture_failure([&] { store_file(shard, file, client, lease.id); });
      if (!status && status.get_error().code == ErrorCode::kCorrupt) {
        release.parameters.emplace_back("suspect_file", fmt::to_string(file.id.value));
        throw Failure({ErrorCode::kUnreachable, status.get_error().message});
      }
      status.throw_if_error();
      finished_files.insert(file.id);
    }
    return lease.image;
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

  void store_file(ShardId shard, const ShardFile& file, const NodeClient& client, uint64_t lease_id) {
    if (is_file_stored(shard, file)) return pool_.record_reused_bytes(file.byte_count);
    const TransferOptions& transfer = options_.transfer;
    const uint64_t throttled_bytes = (transfer.bytes_per_second / (transfer.concurrency * kMinChunksPerSecond)) + 1;
    const uint64_t length = transfer.bytes_per_second == 0 ? kMaxChunkBytes : std::min(throttled_bytes, kMaxChunkBytes);
    uint64_t offset = 0;
    repository_.write_file(shard, file, [&] {
      std::string chunk = client(make_request(
          "GET", "file", {{"lease", lease_id}, {"file", file.id.value}, {"offset", offset}, {"length", length}}));
      offset += chunk.size();
      pool_.record_copied_bytes(chunk.size());
      return chunk;
    });
    const std::scoped_lock lock(files_mutex_);
    stored_files_[format_object_name(shard, file)] = file.byte_count;
  }

  bool is_file_stored(ShardId shard, const ShardFile& file) {
    {
      const std::scoped_lock lock(files_mutex_);
      const auto stored = stored_files_.find(format_object_name(shard, file));
      if (stored == stored_files_.end() || stored->second != file.byte_count) return false;
    }
    if (!options_.verifies_reused_files) return true;
    const Status status = capture_failure([&] {
      repository_.read_file(shard, file, [this](std::string_view bytes) { pool_.throttle_bytes(bytes.size()); });
    });
    if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
    return static_cast<bool>(status);
  }

  ClusterId get_cluster_id() {
    const std::scoped_lock lock(map_mutex_);
    return map_.cluster_id;
  }

  // A backup that has completed since this one began may prune the files that this one relies on. One that completes
  // after the second listing sees this manifest, and gives up in turn.
  BackupEntry commit_manifest(const Manifest& manifest, const std::vector<BackupEntry>& earlier_backups) const {
    const auto has_concurrent_backup = [&](const BackupEntry& own_entry) {
      return std::ranges::any_of(repository_.list_backups(), [&](const BackupEntry& entry) {
        return entry != own_entry && std::ranges::count(earlier_backups, entry) == 0;
      });
    };
    if (!has_concurrent_backup({})) {
      repository_.check_presence(manifest);
      BackupEntry entry =
          repository_.write_manifest(earlier_backups.empty() ? 1 : earlier_backups.back().number + 1, manifest);
      if (!has_concurrent_backup(entry)) return entry;
      repository_.remove_object(entry.object_name);
    }
    throw_failure(ErrorCode::kConflict, "another backup to {} has completed meanwhile, so this one is discarded",
                  repository_.get_location());
  }

  const BackupRepository& repository_;
  const BackupOptions& options_;
  TransferPool pool_;
  std::mutex map_mutex_;
  ClusterMap map_;
  std::mutex files_mutex_;
  ObjectSizes stored_files_;
};

}  // namespace

BackupResult create_backup(const BackupRepository& repository, const BackupOptions& options) {
  return BackupRun(repository, options).run_backup();
}

// A known file that `newest` does not name has left its shard's state for good, so no later backup can need it.
PrunePlan plan_pruning(const BackupRepository& repository, const BackupResult& newest, size_t kept_count) {
  const std::vector<BackupEntry> entries = repository.list_backups();
  const size_t count =
      std::ranges::upper_bound(entries, newest.entry.number, {}, &BackupEntry::number) - entries.begin();
  PrunePlan plan{.files = newest.known_files};
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + kept_count < count) {
      plan.backups.push_back(entries[index]);
      continue;
    }
    const Manifest manifest = repository.read_manifest(entries[index]);
    for (const auto& [shard, file] : manifest.list_files()) plan.files.erase(format_object_name(shard, file));
  }
  return plan;
}

void apply_pruning(const BackupRepository& repository, const PrunePlan& plan) {
  // Manifests go first, so that an interruption leaves no backup without its files.
  for (const BackupEntry& entry : plan.backups) repository.remove_object(entry.object_name);
  for (const auto& [name, byte_count] : plan.files) repository.remove_object(name);
}

}  // namespace wintrail
