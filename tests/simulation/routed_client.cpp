#include "simulation/routed_client.h"

#include "ingest/piece_splitter.h"
#include "replica/routing/routing_admin.h"

namespace wintrail {
namespace {

constexpr Duration kRoutingTimeout = 3s;

Task<Result<BatchReceipt>> send_batch(const std::vector<TestPiece>& pieces, TimePoint origin_time,
                                      NodeProcess& process) {
  std::vector<DecodedPiece> rows;
  rows.reserve(pieces.size());
  ReceivedTotals received;
  for (const TestPiece& piece : pieces) {
    DecodedPiece& decoded = rows.emplace_back(DecodedPiece{.rows = make_insert_request(piece).batch.rows});
    visit_batch_rows(decoded.rows.encode_rows(), [&](const Row& /*row*/) { ++decoded.row_count; });
    received += {decoded.row_count * kReceivedBytesPerRow, decoded.row_count};
  }
  const ShardRouter& router = process.batch_router->get_router();
  RoutedBatch batch{router,
                    make_insert_request(pieces.front()).batch.key,
                    split_pieces(rows, router, {}),
                    pieces.front().is_sender_waiting,
                    [](const DecodedPiece& /*piece*/) { return PieceClass::kOrdinary; },
                    origin_time,
                    received};
  batch.quarantine_run_id = pieces.front().quarantine_run_id;
  return process.batch_router->send_batch(std::move(batch));
}

Task<Result<ClusterMap>> wait_for_map(RoutingVersion version, NodeProcess& process) {
  const Status status =
      co_await process.directory->wait_for_routing(version, process.runtime.get_time() + kRoutingTimeout);
  if (!status) co_return status.get_error();
  co_return *process.directory->get_map();
}

}  // namespace

Task<Result<BatchReceipt>> send_routed_batch(CheckedCluster& cluster, NodeId gateway, std::vector<TestPiece> pieces) {
  const TimePoint origin_time =
      get_origin_time(cluster.get_time(), pieces.front().retry_age, cluster.get_options().replica.deduplication_time);
  return cluster.run_on_node<BatchReceipt>(gateway, std::bind_front(send_batch, std::move(pieces), origin_time));
}

std::vector<TestPiece> RoutedClient::make_batch(const std::vector<std::string>& services) {
  std::vector<TestPiece> pieces;
  for (const std::string& service : services) {
    TestPiece& piece = pieces.emplace_back(cluster_.make_piece());
    piece.service = service;
    piece_services_[piece.id] = service;
  }
  return pieces;
}

Task<Result<BatchReceipt>> RoutedClient::insert_batch(NodeId gateway, std::vector<TestPiece> pieces) {
  const TimePoint start_time = cluster_.get_time();
  cluster_.print_trace("client: sends routed pieces {} to {} to node {}", pieces.front().id, pieces.back().id, gateway);
  for (const TestPiece& piece : pieces) checker_.record_attempt(piece);
  const auto receipt = co_await send_routed_batch(cluster_, gateway, pieces);
  cluster_.print_trace("client: routed pieces {} to {}: {}", pieces.front().id, pieces.back().id,
                       receipt ? "acknowledged" : receipt.get_error().message);
  if (receipt) cluster_.count_event("routed batch acknowledged");
  for (const TestPiece& piece : pieces) {
    if (receipt) check_acknowledgement(piece, receipt->positions, start_time);
    if (!receipt && !receipt.get_error().is_outcome_unknown) checker_.check_refusal(piece, start_time);
  }
  co_return receipt;
}

void RoutedClient::check_acknowledgement(TestPiece piece, const Positions& positions, TimePoint start_time) {
  std::string problem = "no reported shard holds it";
  bool is_too_old = false;
  for (const ModelBlock* const block : checker_.get_piece_blocks(piece.id)) {
    is_too_old |= has_left_window(*block, cluster_.get_time(), cluster_.get_time());
    const auto position = positions.find(block->shard);
    if (position == positions.end()) continue;
    piece.shard = block->shard;
    const auto shard_problem = checker_.record_acknowledgement(piece, position->second, start_time);
    if (!shard_problem) {
      // `block` may be the copy of an attempt on another fork, which retention never drops.
      const size_t known_count = acknowledged_blocks_[piece.service].size();
      for (const ModelEntry* const entry : checker_.get_model(block->shard).list_entries_at(position->second)) {
        for (const ModelBlock* const copy : checker_.get_piece_blocks(piece.id)) {
          if (copy->shard == block->shard && is_predecessor(copy, entry->last_block))
            acknowledged_blocks_[piece.service].emplace_back(piece.id, copy);
        }
      }
      // Only a deleted piece can be acknowledged by its key alone, and no routed piece is deleted.
      if (acknowledged_blocks_[piece.service].size() == known_count) {
        checker_.report_violation(
            "P1: routed piece {} is acknowledged at position {} of shard {}, where no block holds it", piece.id,
            position->second, block->shard);
      }
      return;
    }
    problem = *shard_problem;
  }
  // An earlier retry has stored the rest of the piece's group, and the old shard no longer knows the key.
  if (!is_too_old) checker_.report_violation("P1: routed piece {} is acknowledged, but {}", piece.id, problem);
}

Task<Result<size_t>> RoutedClient::read_service(NodeId gateway, std::string service, size_t replica_index,
                                                PieceId first_piece) {
  const auto acknowledged_blocks = acknowledged_blocks_[service];
  std::set<ShardId> read_shards;
  for (RoutingVersion version;;) {
    const auto map = co_await cluster_.run_on_node<ClusterMap>(gateway, std::bind_front(wait_for_map, version));
    if (!map) co_return map.get_error();
    const ShardRouter router(*map);
    const auto shards = locator_.list_shards(router, compute_checksum(service), get_first_timestamp(first_piece));
    if (shards != ServiceLocator().list_shards(router, compute_checksum(service), 0))
      cluster_.count_event("former shard skipped");
    for (const ShardId shard : shards) {
      if (!read_shards.insert(shard).second) continue;
      const ReplicaSet& replicas = map->shards[shard.value].replicas;
      const SnapshotResult snapshot = co_await cluster_.read_shard(replicas[replica_index % replicas.size()], shard);
      if (!snapshot) co_return snapshot.get_error();
      version = std::max(version, (*snapshot)->fence_version);
      locator_.record_horizons(shard, (*snapshot)->fence_horizons);
    }
    if (version <= map->get_routing_version()) break;
    cluster_.count_event("routed read with an old map");
  }
  std::set<ShardId> expected_shards;
  for (auto [piece, block] : acknowledged_blocks) {
    while (block->successor != nullptr) block = block->successor;
    // check_stored_pieces covers a given-up block that is recovered later.
    if (piece >= first_piece && !block->is_dropped && !block->is_given_up &&
        !cluster_.get_tenant_checker().has_expired(piece))
      expected_shards.insert(block->shard);
  }
  if (!std::ranges::includes(read_shards, expected_shards)) {
    checker_.report_violation("P7: node {} reads {} from shards [{}], but it was acknowledged on [{}]", gateway,
                              service, fmt::join(read_shards, " "), fmt::join(expected_shards, " "));
  }
  co_return read_shards.size();
}

void RoutedClient::check_stored_pieces() {
  const ShardRouter router(cluster_.get_newest_map());
  for (const auto& [id, service] : piece_services_) {
    const auto read_shards = locator_.list_shards(router, compute_checksum(service), get_first_timestamp(id));
    std::vector<const ModelBlock*> earlier_blocks;
    for (const ModelBlock* const block : checker_.get_piece_blocks(id)) {
      const ModelEntry* const head =
          checker_.get_model(block->shard).find_entry(cluster_.get_store_head(block->shard)->point);
      if (head == nullptr || !is_predecessor(block, head->last_block)) continue;
      if (!block->is_dropped && !cluster_.get_tenant_checker().has_expired(id) &&
          !std::ranges::binary_search(read_shards, block->shard)) {
        checker_.report_violation("P7: a read of {} skips piece {} in block {} of shard {}", service, id, block->number,
                                  block->shard);
      }
      for (const ModelBlock* const earlier : earlier_blocks) {
        if (earlier->shard == block->shard || (earlier->is_dropped && checker_.is_recovered(id)) ||
            has_left_window(*earlier, std::min(block->write_time, checker_.get_last_attempt_time(id)),
                            block->write_time))
          continue;
        checker_.report_violation("P6: piece {} is in block {} of shard {} and block {} of shard {}", id,
                                  earlier->number, earlier->shard, block->number, block->shard);
      }
      earlier_blocks.push_back(block);
    }
  }
}

bool RoutedClient::has_left_window(const ModelBlock& block, TimePoint attempt_time, TimePoint time) const {
  const ReplicaOptions& options = cluster_.get_options().replica;
  if (attempt_time - block.write_time < options.deduplication_time / 2) return false;
  return block.is_dropped ||
         std::ranges::any_of(checker_.get_model(block.shard).get_blocks(), [&](const ModelBlock& later) {
           return later.number >= block.number + options.deduplication_blocks && later.write_time <= time;
         });
}

Task<Status> add_shards_on_node(CheckedCluster& cluster, NodeId node, uint32_t shard_count,
                                std::optional<uint32_t> shards_per_group) {
  cluster.print_trace("operator: grows the cluster to {} shards on node {}", shard_count, node);
  return cluster.run_on_node<Ok>(
      node, [=](NodeProcess& process) { return add_shards(process.get_environment(), shard_count, shards_per_group); });
}

Task<Status> spread_service_on_node(CheckedCluster& cluster, NodeId node, const std::string& service,
                                    ShardId first_shard, uint32_t shard_count) {
  cluster.print_trace("operator: spreads {} on node {}", service, node);
  return cluster.run_on_node<Ok>(node, [=](NodeProcess& process) {
    const ShardRouter& router = process.batch_router->get_router();
    const ShardId first(first_shard.value % router.get_shard_count());
    const ServiceSpread spread{compute_checksum(service), first,
                               std::min(shard_count, router.get_shard_count() - first.value)};
    return change_routing(process.get_environment(), router.get_version(), {.spreads = {spread}});
  });
}

}  // namespace wintrail
