#include "simulation/scenario.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <numeric>

#include "replica/tier/object_work.h"

namespace wintrail {
namespace {

Task<> store_replies(Task<InsertReplies> call, std::shared_ptr<std::optional<InsertReplies>> replies) {
  *replies = co_await call;
}

}  // namespace

Scenario::Scenario() {
  options.replica.part_interval = 100ms;
  options.replica.reserved_disk_bytes = 2000;
  spdlog::set_level(spdlog::level::off);
}

void Scenario::TearDown() {
  if (const auto& violation = cluster->get_checker().get_violation()) ADD_FAILURE() << *violation;
  if (HasFailure()) std::cout << describe_replicas(*cluster);
}

void Scenario::start_cluster() {
  cluster.emplace(options, /*prints_trace=*/std::getenv("WINTRAIL_TRACE") != nullptr);
  expect_convergence();
}

void Scenario::restart_node(NodeId node) {
  cluster->kill_node(node);
  cluster->start_node(node);
}

void Scenario::set_merges_paused(bool is_paused, NodeId node) {
  EXPECT_TRUE(
      cluster->run_call(cluster->update_map(node, [=](ClusterMap& map) { map.are_merges_paused = is_paused; })));
}

void Scenario::isolate_node(NodeId node) {
  for (const NodeId other : cluster->get_nodes()) {
    cluster->get_network().block_link(node, other);
    cluster->get_network().block_link(other, node);
  }
}

void Scenario::drop_requests(MessageType type, NodeId node) {
  dropped_requests_.emplace(type, node);
  cluster->intercept_messages([this](const NetworkMessage& message) {
    const bool is_dropped = dropped_requests_.contains({message.type, message.sender}) ||
                            dropped_requests_.contains({message.type, message.receiver});
    return is_dropped ? std::nullopt : std::optional<Duration>(0s);
  });
}

void Scenario::schedule_after_entry(EntryType type, std::function<void()> action) {
  cluster->set_entry_observer([this, type, action](NodeId, ShardId, const LogEntry& entry) mutable {
    if (entry.type == type && action) cluster->get_clock().post_callback(std::exchange(action, {}));
  });
}

void Scenario::delay_appends(NodeId node, TransactionDelays delays) {
  cluster->intercept_transactions([=](NodeId sender, const Transaction& transaction) {
    return sender == node && !transaction.puts.empty() ? delays : TransactionDelays{};
  });
}

void Scenario::heal_faults() {
  dropped_requests_.clear();
  cluster->intercept_messages({});
  cluster->intercept_transactions({});
  cluster->get_network().unblock_links();
  cluster->get_store().reconnect_nodes();
  cluster->get_store().set_quorum(true);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->start_node(node);
    cluster->resume_node(node);
  }
}

InsertReplies Scenario::try_insert(NodeId writer, const TestPiece& piece) {
  InsertReplies replies = cluster->run_call(cluster->insert_at_writer(writer, piece));
  if (replies) acknowledged_pieces[piece.shard].insert(piece.id);
  return replies;
}

void Scenario::insert_piece(NodeId writer, const TestPiece& piece) {
  const InsertReplies replies = try_insert(writer, piece);
  EXPECT_TRUE(replies) << replies.get_error().message;
}

void Scenario::insert_pieces(NodeId writer, size_t count, size_t message_bytes) {
  for (size_t index = 0; index < count && !HasFailure(); ++index) {
    TestPiece piece = cluster->make_piece();
    piece.message_bytes = message_bytes;
    insert_piece(writer, piece);
  }
}

Scenario::PendingInsert Scenario::start_insert(Task<InsertReplies> call) {
  const auto pending = std::make_shared<std::optional<InsertReplies>>();
  calls_.spawn_task(store_replies(std::move(call), pending));
  return pending;
}

InsertReplies Scenario::wait_for_insert(const PendingInsert& pending) {
  wait_until([&] { return pending->has_value(); });
  return pending->value_or(Error{ErrorCode::kInternal, "the insert did not end", true});
}

void Scenario::start_load(NodeId gateway, ShardId shard, Duration interval) {
  generators_.spawn_task(generate_load(gateway, shard, interval));
}

void Scenario::stop_load() {
  generators_.cancel_tasks();
  wait_until([this] { return calls_.get_task_count() == 0; });
}

Task<> Scenario::generate_load(NodeId gateway, ShardId shard, Duration interval) {
  while (true) {
    calls_.spawn_task(send_load_piece(gateway, cluster->make_piece(shard)));
    co_await sleep_for(cluster->get_clock(), interval);
  }
}

Task<> Scenario::send_load_piece(NodeId gateway, TestPiece piece) {
  const TimePoint start_time = cluster->get_time();
  const InsertReplies replies = co_await cluster->insert_batch(gateway, {piece});
  if (!replies)
    cluster->get_checker().report_violation("an insert of the load failed: {}", replies.get_error().message);
  acknowledged_pieces[piece.shard].insert(piece.id);
  acknowledgement_times.push_back(cluster->get_time() - start_time);
}

void Scenario::delete_pieces(NodeId node, const std::string& tenant, const std::set<PieceId>& pieces) {
  ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(node, [&](NodeProcess& process) {
    return process.host->mask_rows({}, {pieces.begin()->value, tenant, INT64_MIN, INT64_MAX},
                                   [&](const auto& /*snapshot*/, const VisiblePart& part, BlockRange /*blocks*/) {
                                     return run_part_reads(process.runtime, WorkClass::kLongQuery, [&, part] {
                                       RowMask mask = part.mask ? *part.mask : RowMask();
                                       add_piece_rows(mask, part.make_input(*process.file_system), pieces);
                                       return mask;
                                     });
                                   });
  })));
  for (const PieceId piece : pieces) acknowledged_pieces[{}].erase(piece);
}

Result<std::vector<PieceId>> Scenario::read_pieces(NodeId node, ShardId shard, ReadRequirement requirement) {
  auto pieces = read_shard_pieces(*cluster, node, shard, requirement);
  if (pieces) std::ranges::sort(*pieces);
  return pieces;
}

void Scenario::expect_no_stale_read(NodeId node, const TestPiece& piece) {
  const auto pieces = read_pieces(node, piece.shard);
  EXPECT_TRUE(!pieces || std::ranges::count(*pieces, piece.id) == 1) << "node " << node.value;
}

void Scenario::expect_convergence(std::optional<NodeId> absent_node) {
  if (!wait_until_solved(*cluster, [&] { return find_divergence(*cluster, absent_node); })) return;
  const ClusterMap map = cluster->get_newest_map();
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    for (const NodeId node : map.shards[shard.value].replicas) {
      const auto pieces = read_pieces(node, shard);
      ASSERT_TRUE(pieces) << pieces.get_error().message;
      EXPECT_TRUE(std::ranges::equal(*pieces, acknowledged_pieces[shard]))
          << "node " << node.value << " shows " << pieces->size() << " pieces of " << acknowledged_pieces[shard].size();
    }
  }
}

void Scenario::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  EXPECT_TRUE(cluster->run_until(is_done, timeout)) << "the condition did not come true";
}

ReplicaStatus Scenario::get_status(NodeId node, ShardId shard) const {
  const auto status = cluster->get_replica_status(node, shard);
  return status ? *status : ReplicaStatus{};
}

const ReplicaStatistics& Scenario::get_statistics(NodeId node) const {
  static const ReplicaStatistics empty;
  const NodeProcess* const process = cluster->find_process(node);
  return process != nullptr ? process->host->get_statistics() : empty;
}

uint64_t Scenario::count_received_bytes(NodeId node) const {
  const auto& byte_counts = get_statistics(node).received_bytes;
  return std::accumulate(std::begin(byte_counts), std::end(byte_counts), uint64_t{0});
}

uint64_t Scenario::count_entries(EntryType type) const {
  const EventCounts& counts = cluster->get_event_counts();
  const auto count = counts.find(fmt::format("entry {}", get_entry_type_name(type)));
  return count == counts.end() ? 0 : count->second;
}

std::vector<std::string> Scenario::list_part_paths(NodeId node) {
  std::vector<std::string> paths = cluster->get_disk(node).list_file_paths();
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".part"); });
  return paths;
}

std::string Scenario::find_part_path(NodeId node, uint64_t block) const {
  const ReplicaStatus status = *cluster->get_replica_status(node, {}, StatusDetail::kFiles);
  const auto part =
      std::ranges::find_if(status.parts, [&](const LoggedPart& visible) { return visible.blocks.last.value >= block; });
  WINTRAIL_CHECK(part != status.parts.end(), "node {} does not show block {}", node, block);
  return std::ranges::find(status.files, part->id, &PartFileStatus::id)->path;
}

}  // namespace wintrail
