// The faults of FaultInjector that destroy data.
#include "simulation/convergence.h"
#include "simulation/fault_injector.h"

namespace wintrail {

void FaultInjector::wipe_disk() {
  cluster_.print_trace("fault: wipes node {}", lost_node_);
  cluster_.replace_disk(lost_node_);
  start_node_later(lost_node_);
}

void FaultInjector::restore_old_disk() {
  cluster_.print_trace("fault: gives node {} an old disk", lost_node_);
  const std::vector<DiskImage>& images = disk_images_[lost_node_.value];
  cluster_.replace_disk(lost_node_, random_.draw_bool(0.5) ? images.back() : random_.draw_element(images));
  start_node_later(lost_node_);
}

void FaultInjector::damage_files() {
  // Nothing would repair this disk before the next round, which has a loss of its own.
  if (lost_node_ == absent_node_) return;
  MemoryFileSystem& disk = cluster_.get_disk(lost_node_);
  cluster_.get_checker().record_disk_damage(lost_node_);
  const double probability = random_.draw_element({0.1, 0.5});
  bool is_log_damaged = false;
  for (const std::string& path : disk.list_file_paths()) {
    if (!random_.draw_bool(probability)) continue;
    cluster_.print_trace("fault: damages {} on node {}", path, lost_node_);
    is_log_damaged |= path.ends_with("/log");
    if (random_.draw_bool(0.6)) {
      disk.flip_bit(path, random_.draw_bits());
    } else {
      disk.truncate_file(path, random_.draw_integer(0, disk.find_contents(path)->size()));
    }
  }
  // A replica reads its log only when it starts.
  if (is_log_damaged || random_.draw_bool(0.3)) crash_node(lost_node_);
}

void FaultInjector::damage_log() {
  if (lost_node_ == absent_node_) return;
  cluster_.get_checker().record_disk_damage(lost_node_);
  MemoryFileSystem& disk = cluster_.get_disk(lost_node_);
  for (const std::string& path : disk.list_file_paths()) {
    if (path.ends_with("/log")) disk.flip_bit(path, random_.draw_bits());
  }
  crash_node(lost_node_);
}

void FaultInjector::lose_machine() {
  if (cluster_.get_nodes().size() > 3) absent_node_ = lost_node_;
  wipe_disk();
}

void FaultInjector::lose_store() {
  replace_store(random_.draw_bool(0.6) ? store_images_.back() : random_.draw_element(store_images_));
}

void FaultInjector::replace_store(const StoreImage& image) {
  // A cluster that never finished forming holds no data, and is bootstrapped again.
  if (!has_formed_ && loss_ == RoundLoss::kStoreAndMachine) return;
  if (std::exchange(is_store_lost_, true)) return;
  cluster_.print_trace("fault: the store is lost");
  cluster_.roll_back_store(loss_ == RoundLoss::kStoreAndMachine ? StoreImage{} : image);
  for (uint64_t count = random_.draw_index(4); count > 0; --count) undo_later([this] { run_restore_log(); });
}

// One node lags while two acknowledge. Then one of those and the store lose the same entries, while the other is down.
Task<> FaultInjector::hide_acknowledged_entries() {
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2s));
  ReplicaSet nodes = cluster_.get_newest_map().shards[0].replicas;
  std::erase(nodes, lost_node_);
  if (random_.draw_bool(0.5)) std::ranges::reverse(nodes);
  const NodeId lagging_node = nodes[0];
  const NodeId hidden_node = nodes[1];
  if (given_up_node_ && given_up_node_ != lost_node_ && !has_given_up_) given_up_node_ = hidden_node;
  random_.draw_bool(0.5) ? cluster_.kill_node(lagging_node) : cluster_.pause_node(lagging_node);
  const StoreImage image = cluster_.get_store().get_image();
  const size_t image_count = save_disk_image();
  co_await sleep_for(cluster_.get_clock(), random_.draw_skewed_duration(4s));

  cluster_.print_trace("fault: node {} and the store go back, while node {} is down", lost_node_, hidden_node);
  cluster_.count_event("fault hide acknowledged entries");
  disk_images_[lost_node_.value].resize(image_count);
  random_.draw_bool(0.7) ? cluster_.cut_power(hidden_node) : cluster_.pause_node(hidden_node);
  (this->*random_.draw_element(disk_losses_).inject)();
  replace_store(image);
  for (const NodeId node : {lagging_node, hidden_node}) {
    if (node != absent_node_) cluster_.start_node(node);
    cluster_.resume_node(node);
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 15s));
  }
}

Task<> FaultInjector::insert_block(NodeId writer, TestPiece shared_piece) {
  TaskGroup<InsertReplies> calls(cluster_.get_clock());
  calls.spawn_task(cluster_.insert_at_writer(writer, shared_piece));
  if (random_.draw_bool(0.8)) calls.spawn_task(cluster_.insert_at_writer(writer, cluster_.make_piece()));
  while (co_await calls.wait_for_result()) {
  }
}

// One replica appends a block that no peer learns of, and the store loses it. The other two acknowledge a block with
// some of the same batches, and then one of them loses that. Either block may have been acknowledged, for all that
// remains.
Task<> FaultInjector::fork_last_block() {
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2s));
  ReplicaSet nodes = cluster_.get_newest_map().shards[0].replicas;
  std::erase(nodes, lost_node_);
  if (random_.draw_bool(0.5)) std::ranges::reverse(nodes);
  const TestPiece shared_piece = cluster_.make_piece();
  const size_t image_count = save_disk_image();
  bool has_forked = false;
  const absl::Cleanup end_interception = [this] { cluster_.intercept_transactions({}); };
  // The append arrives once the store is back, and just after the rollback.
  StoreImage image;
  cluster_.intercept_transactions([&](NodeId node, const Transaction& transaction) {
    if (node != nodes[0] ||
        std::ranges::none_of(transaction.puts, [](const KeyValue& put) { return put.key.starts_with("log/000000/"); }))
      return TransactionDelays{};
    if (!std::exchange(has_forked, true)) image = cluster_.get_store().get_image();
    for (const NodeId other : cluster_.get_nodes()) {
      cluster_.get_network().block_link(node, other);
      cluster_.get_network().block_link(other, node);
    }
    return TransactionDelays{.request = kStoreLeaseTime + 2s};
  });
  TaskScope calls;
  calls.spawn_task(insert_block(nodes[0], shared_piece));
  for (int count = 0; count < 300 && !has_forked; ++count) co_await sleep_for(cluster_.get_clock(), 10ms);
  if (!has_forked) co_return;
  co_await insert_block(nodes[1], shared_piece);
  // A longer branch is known to be the acknowledged one, and the holder of the other recovers its block later.
  if (random_.draw_bool(0.4)) (void)co_await cluster_.insert_at_writer(nodes[1], cluster_.make_piece());

  cluster_.print_trace("fault: node {} and the store go back, and node {} has another last block", lost_node_,
                       nodes[0]);
  cluster_.count_event("fault fork last block");
  disk_images_[lost_node_.value].resize(image_count);
  const auto status = cluster_.get_replica_status(nodes[1], {}, StatusDetail::kParts);
  cluster_.cut_power(nodes[1]);
  (this->*random_.draw_element(disk_losses_).inject)();
  replace_store(image);
  cluster_.intercept_transactions({});
  co_await sleep_for(cluster_.get_clock(), kStoreLeaseTime + 4s);
  cluster_.get_network().unblock_links();
  if (!status || status->parts.empty() || random_.draw_bool(0.5)) co_return start_node_later(nodes[1]);
  cluster_.start_node(nodes[1]);
  co_await sleep_for(cluster_.get_clock(), 500ms);
  co_await fail_part_read(nodes[1], status->parts.back().id);
}

// The replica of shard 0 sets an intact file aside.
Task<> FaultInjector::fail_part_read(NodeId node, PartId part) {
  const NodeProcess* const process = cluster_.find_process(node);
  if (process == nullptr || process->runtime.is_halted()) co_return;
  cluster_.count_event("fault fail part read");
  MemoryFileSystem& disk = cluster_.get_disk(node);
  disk.set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with(".part");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  process->host->report_suspect_part({}, part);
  co_await sleep_for(cluster_.get_clock(), 500ms);
  disk.set_fault_hook({});
}

// Two replicas move away, one of them while it is down. It returns when the third and the store have lost the moves.
Task<> FaultInjector::revive_replaced_replicas() {
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2s));
  const ReplicaSet old_replicas = cluster_.get_newest_map().shards[0].replicas;
  ReplicaSet nodes = old_replicas;
  std::erase(nodes, lost_node_);
  if (random_.draw_bool(0.5)) std::ranges::reverse(nodes);
  cluster_.kill_node(nodes[0]);
  join_node();
  const StoreImage image = cluster_.get_store().get_image();
  const size_t image_count = save_disk_image();
  co_await complete_move(nodes[0], old_replicas);
  co_await complete_move(nodes[1], old_replicas);
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 6s));

  cluster_.print_trace("fault: node {} loses the moves, and the replaced node {} returns", lost_node_, nodes[0]);
  cluster_.count_event("fault revive replaced replicas");
  disk_images_[lost_node_.value].resize(image_count);
  (this->*random_.draw_element(disk_losses_).inject)();
  if (may_lose_store()) replace_store(image);
  start_node_later(nodes[0]);
  if (is_store_lost_ && !absent_node_ && random_.draw_bool(0.6)) {
    // The nodes that know of the moves are down while the operator acts on the old map.
    for (const NodeId node : cluster_.get_nodes()) {
      node == lost_node_ || node == nodes[0] ? cluster_.start_node(node) : cluster_.kill_node(node);
    }
    co_await sleep_for(cluster_.get_clock(), 8s);
    co_await (random_.draw_bool(0.5) ? fork_cluster_map(nodes[0]) : give_up_awaited_nodes(nodes[0]));
    cluster_.start_node(nodes[1]);
  }
  is_replacing_replicas_ = false;
}

Task<> FaultInjector::fork_cluster_map(NodeId node) {
  cluster_.count_event("fault fork cluster map");
  for (int count = 0; count < 12; ++count) {
    (void)co_await cluster_.update_map(node, [count](ClusterMap& map) { map.are_merges_paused = count % 2 == 0; });
  }
}

// Runs the command that the status of `node` gives.
Task<> FaultInjector::give_up_awaited_nodes(NodeId node) {
  const auto status = cluster_.get_replica_status(node);
  const NodeProcess* const process = cluster_.find_process(node);
  // A give-up can lose a fence, and nothing can stand in for a node that no map at hand names.
  if (!status || status->awaited_nodes.empty() || cluster_.get_options().max_shard_count > 0 ||
      process->directory->get_map()->nodes.size() < cluster_.get_nodes().size()) {
    co_return;
  }
  cluster_.count_event("fault give up awaited nodes");
  has_given_up_ = true;
  (void)co_await cluster_.restore_logs(node, {{status->awaited_nodes.begin(), status->awaited_nodes.end()}});
}

size_t FaultInjector::save_disk_image() {
  // An image of a damaged disk would carry the damage into a round in which nothing excuses it.
  std::vector<DiskImage>& images = disk_images_[lost_node_.value];
  if (!cluster_.get_checker().is_damaged(lost_node_)) images.push_back(cluster_.get_disk(lost_node_).take_image());
  return images.size();
}

std::optional<StoreIncarnation> FaultInjector::find_incarnation() {
  StoreLease lease(cluster_.get_clock(), cluster_.get_store());
  const StoreImage& image = cluster_.get_store().get_image();
  if (image.contains(kHeartbeatKey)) lease.record_read(cluster_.get_time(), {{kHeartbeatKey, image.at(kHeartbeatKey)}});
  return lease.get_incarnation();
}

Task<> FaultInjector::save_images() {
  while (true) {
    has_formed_ = has_formed_ || !find_divergence(cluster_);
    store_images_.push_back(cluster_.get_store().get_image());
    save_disk_image();
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 3s));
  }
}

}  // namespace wintrail
