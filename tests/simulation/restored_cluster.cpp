#include "simulation/restored_cluster.h"

#include "backup/restored_tier.h"
#include "coordination/placement.h"
#include "replica/read/backup_source.h"
#include "shard_state/log_report.h"
#include "simulation/convergence.h"

namespace wintrail {
namespace {

constexpr const char* kBackupLocation = "backup";
constexpr Duration kMaxLateWriteDelay = 2s;
// One thread and no retry in real time keep the seed deterministic.
const TransferOptions kTransferOptions{.concurrency = 1, .retry_timeout = 0s};

}  // namespace

void RestoredCluster::run_round() {
  if (list_present_nodes(cluster_.get_newest_map()).size() < cluster_.get_nodes().size()) return;
  injector_.stop_operator();
  cluster_.disable_checks();
  const Status status = capture_failure([&] {
    cluster_.run_for(2s);
    expected_pieces_ = *read_cluster_pieces(cluster_);
    insert_pieces();
    cluster_.run_for(random_.draw_skewed_duration(10s));
    delete_pieces();
    create_backup();
    plan_restore();
    auto old_objects = cluster_.get_bucket().objects;
    if (random_.draw_bool(0.5)) cluster_.get_bucket().objects = old_objects = {};
    restore_nodes();
    bootstrap_cluster();
    check_retries();
    run_faults();
    for (const auto& [name, object] : old_objects) {
      if (!cluster_.get_bucket().objects.contains(name))
        throw_failure(ErrorCode::kInternal, "object {} of the old cluster is deleted", name);
    }
  });
  if (!status) cluster_.get_checker().report_violation("backup: {}", status.get_error().message);
}

void RestoredCluster::insert_pieces() {
  const uint32_t shard_count = ShardRouter(cluster_.get_newest_map()).get_shard_count();
  for (uint64_t count = random_.draw_integer(2, 6); count > 0; --count) {
    const TestPiece piece = cluster_.make_piece(ShardId(random_.draw_index(shard_count)));
    if (cluster_.run_call(cluster_.insert_batch(draw_node(), {piece}))) {
      expected_pieces_.insert(piece.id);
      recent_pieces_.push_back(piece);
    } else {
      uncertain_pieces_.insert(piece.id);
    }
  }
}

void RestoredCluster::delete_pieces() {
  if (recent_pieces_.empty() || random_.draw_bool(0.3)) return;
  const TestPiece piece = random_.draw_element(recent_pieces_);
  const NodeId node = random_.draw_element(cluster_.get_newest_map().shards.at(piece.shard.value).replicas);
  if (!cluster_.run_call(cluster_.delete_pieces(node, piece.shard, {piece.id}))) uncertain_pieces_.insert(piece.id);
  expected_pieces_.erase(piece.id);
}

void RestoredCluster::create_backup() {
  const BackupRepository repository(backup_bucket_.connect_node({}), 0s);
  const ClusterMap map = cluster_.get_newest_map();
  manifest_ = {.cluster_id = map.cluster_id, .cluster_map = encode_value(map)};
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1)
    manifest_.shards.push_back(copy_shard(repository, random_.draw_element(map.shards[shard.value].replicas), shard));
  specification_ = {kBackupLocation, *repository.commit_manifest(1, manifest_, /*is_exclusive=*/false), map};
  specification_.manifest_fingerprint = manifest_.compute_fingerprint();
}

ShardImage RestoredCluster::copy_shard(const BackupRepository& repository, NodeId node, ShardId shard) {
  BackupSource& source = cluster_.find_process(node)->host->get_backup_source();
  const BackupLease lease = *cluster_.run_call(source.create_lease(shard));
  for (const ShardFile& file : lease.image.files) {
    uint64_t offset = 0;
    repository.write_file({shard, file}, [&] {
      std::string chunk = *cluster_.run_call(source.read_file(lease.id, file.id, offset, file.byte_count - offset));
      offset += chunk.size();
      return chunk;
    });
  }
  source.release_lease(lease.id, std::nullopt);
  return lease.image;
}

// select_backup reads the real clock, so this makes its choices on the virtual one.
void RestoredCluster::plan_restore() {
  ClusterMap& map = specification_.map;
  specification_.first_position = Position((map.epoch.value + 100) * kPositionsPerEpoch);
  map.tiering.reset();
  if (random_.draw_bool(0.8)) map.tiering = {"simulated", random_.draw_element<Duration>({1ms, 1ms, 5s, 30s})};
  cluster_.count_event(map.tiering ? "restore of a backup with tiering" : "restore of a backup");
  std::vector<NodeRecord> nodes;
  for (const NodeRecord& record : map.nodes) {
    if (record.state != NodeState::kRemoved) nodes.push_back({record.name, record.machine});
  }
  assign_restored_shards(specification_, map.cluster_id + 1, std::move(nodes));

  cluster_.print_trace("operator: erases the cluster, and restores its backup");
  for (const NodeId node : cluster_.get_nodes()) cluster_.replace_disk(node);
  // The old cluster's last messages and writes land.
  cluster_.run_for(15s);
  cluster_.roll_back_store({});
  cluster_.set_initial_map(map);
  specification_.tier_time_ns =
      cluster_.get_clock().get_unix_time_ns() - (15s + map.tiering.value_or(TierSetting()).min_age).count();
}

ObjectStoreOpener RestoredCluster::make_store_opener(NodeId node) {
  return [this, node](const std::string& location) {
    return (location == kBackupLocation ? backup_bucket_ : cluster_.get_bucket()).connect_node(node);
  };
}

// Interrupted runs of restore-node precede the complete ones. One node may start with an empty disk instead.
void RestoredCluster::restore_nodes() {
  RestoredTier(specification_, 0s, make_store_opener({})).write_marker();
  ReplicaSet nodes = cluster_.get_nodes();
  if (random_.draw_bool(0.2)) std::erase(nodes, draw_node());
  for (uint64_t count = random_.draw_index(6); count > 0; --count) attempt_node_restore(random_.draw_element(nodes));
  for (const NodeId node : nodes) {
    seed_node(specification_, node, cluster_.get_disk(node), kDataDirectory, kTransferOptions, make_store_opener(node));
    cluster_.get_disk(node).cut_power();
  }
}

void RestoredCluster::attempt_node_restore(NodeId node) {
  SimulatedBucket& bucket = cluster_.get_bucket();
  MemoryFileSystem& disk = cluster_.get_disk(node);
  const auto draw_probability = [this] { return random_.draw_element({0.0, 0.0, 0.1}); };
  if (random_.draw_bool(0.3)) {
    bucket.faults.damaged_write_probability = random_.draw_element({0.1, 0.5});
  } else {
    bucket.faults = {draw_probability(), draw_probability(), kMaxLateWriteDelay, draw_probability()};
  }
  if (random_.draw_bool(0.5)) disk.halt_after(random_.draw_index(60));
  const Status status = capture_failure(
      [&] { seed_node(specification_, node, disk, kDataDirectory, kTransferOptions, make_store_opener(node)); });
  cluster_.print_trace("operator: restore-node on node {}: {}", node, status ? "done" : status.get_error().message);
  if (!status) cluster_.count_event("interrupted restore-node");
  bucket.faults = {};
  random_.draw_bool(0.5) ? disk.cut_power() : disk.resume_operations();
  cluster_.run_for(random_.draw_skewed_duration(kMaxLateWriteDelay));
}

// The steps of initialize_restored_store.
void RestoredCluster::bootstrap_cluster() {
  cluster_.run_for(kStoreLeaseTime + 1s);
  const auto stubs = read_restored_stubs(manifest_, specification_, make_store_opener({}));
  ClusterMap map = specification_.map;
  if (random_.draw_bool(0.3)) {
    cluster_.count_event("repeated bootstrap of a restore");
    assign_first_position(map, select_repeated_first_position(map.first_position, random_.draw_index(UINT32_MAX)));
    cluster_.set_initial_map(map);
  }
  cluster_.run_call(claim_store(cluster_.get_store(), map)).throw_if_error();
  for (ShardId shard; shard.value < stubs.size(); shard = shard + 1) {
    if (!stubs[shard.value].empty()) cluster_.count_event("restored shard with stubs");
    const LogStore store(cluster_.get_store(), shard);
    Checkpoint checkpoint = make_restored_log(manifest_, specification_, shard, stubs[shard.value]);
    skip_to_first_position(checkpoint, map);
    cluster_.run_call(store.replace_log(std::nullopt, checkpoint, {})).throw_if_error();
  }
}

// The new cluster starts without the bucket, and recognises the retries of the backup's last batches.
void RestoredCluster::check_retries() {
  cluster_.get_bucket().faults.refusal_probability = 1;
  for (const NodeId node : cluster_.get_nodes()) cluster_.start_node(node);
  cluster_.run_for(20s);
  for (const TestPiece& piece : recent_pieces_) {
    if (cluster_.get_options().replica.deduplication_time < 1h) break;
    if (!cluster_.run_call(cluster_.insert_batch(draw_node(), {piece}))->front().is_duplicate)
      throw_failure(ErrorCode::kInternal, "the retry of piece {} is stored again", piece.id);
  }
  cluster_.get_bucket().faults = {};
  wait_until_solved(cluster_, [this] { return find_problem(); });
}

void RestoredCluster::run_faults() {
  injector_.start_lossless_faults();
  for (uint64_t count = random_.draw_integer(1, 2); count > 0; --count) {
    delete_pieces();
    insert_pieces();
    cluster_.run_for(random_.draw_duration(0s, 4s));
  }
  injector_.stop_faults();
  cluster_.run_for(15s);
  wait_until_solved(cluster_, [this] {
    const auto problem = find_problem();
    // A fault may have interrupted a restore-log.
    if (problem) (void)cluster_.run_call(cluster_.restore_logs(draw_node()));
    return problem;
  });
}

std::optional<std::string> RestoredCluster::find_problem() {
  const auto visible_pieces = read_cluster_pieces(cluster_);
  if (!visible_pieces) return "the restored cluster fails a read: " + visible_pieces.get_error().message;
  std::vector<PieceId> differing_pieces;
  std::ranges::set_symmetric_difference(*visible_pieces, expected_pieces_, std::back_inserter(differing_pieces));
  for (const PieceId id : differing_pieces) {
    const size_t count = visible_pieces->count(id);
    if (uncertain_pieces_.contains(id) && count == 1) continue;
    if (count < expected_pieces_.count(id) && cluster_.get_tenant_checker().may_have_expired(id)) continue;
    return fmt::format("the restored cluster shows piece {} {} times; expected {}", id, count,
                       expected_pieces_.count(id));
  }
  return std::nullopt;
}

}  // namespace wintrail
