#include "unit/query/test_cluster.h"

#include "coordination/routing.h"
#include "part/row_batch.h"
#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

std::shared_ptr<const PartFile> make_part_file(PartId id) {
  return std::make_shared<const PartFile>(fmt::format("parts/{}", id));
}

std::shared_ptr<const ClusterMap> make_map() {
  ClusterMap map{.shards_per_group = 2};
  map.format_version = kClusterFormatVersion;
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
    map.nodes.push_back({fmt::format("node-{}", index), fmt::format("machine-{}", index)});
  map.shards.assign(TestCluster::kShardCount, {.replicas = {NodeId(0), NodeId(1), NodeId(2)}});
  return std::make_shared<const ClusterMap>(std::move(map));
}

}  // namespace

void visit_as_row(const TestRow& row, const std::function<void(const Row&)>& visit) {
  std::vector<Field> fields;
  fields.reserve(row.fields.size());
  for (const TestField& field : row.fields) fields.push_back({field.path, field.value, field.type});
  visit({row.timestamp_ns, row.service, row.level, row.message, fields});
}

TestNode::TestNode(NodeId id, SimulatedRuntime& clock, SimulatedNetwork& simulated_network, const QueryOptions& options,
                   const std::shared_ptr<const ClusterMap>& stored_map)
    : map(stored_map),
      runtime(clock, id.value + 1),
      network(simulated_network.attach_node(id, runtime)),
      flow_control(id, runtime, *network, [this] { return map; }),
      context{id, runtime, file_system, *network, flow_control, options},
      server(context, {std::bind_front(&TestNode::acquire_snapshot, this),
                       std::bind_front(&TestNode::acquire_fresh_snapshots, this),
                       [this](ShardId, PartId part) { suspect_parts.push_back(part); }}),
      gateway(context, [this] { return map; }) {
  context.wait_for_routing = [this, &stored_map](RoutingVersion /*version*/, TimePoint /*deadline*/) {
    return adopt_map(stored_map);
  };
  context.confirm_routing = [this, &stored_map](Duration /*timeout*/) { return adopt_map(stored_map); };
  file_system.create_directories("parts");
  for (uint32_t shard = 0; shard < map->shards.size(); ++shard) snapshots.push_back({ShardId(shard)});
}

Task<Status> TestNode::adopt_map(std::shared_ptr<const ClusterMap> stored_map) {
  if (!has_store_quorum) co_return Error{ErrorCode::kNoQuorum, "refused by the test"};
  map = std::move(stored_map);
  co_return Ok{};
}

Task<Result<std::shared_ptr<const Snapshot>>> TestNode::acquire_snapshot(ShardId shard, ReadRequirement requirement) {
  if (refusal == ErrorCode::kReplicaLost) co_return Error{*refusal, "refused by the test"};
  if (!requirement.allows_stale && probe_delay > 0s) co_await sleep_for(runtime, probe_delay);
  const auto is_ready = [&] { return !refusal && snapshots[shard.value].position >= requirement.min_position; };
  if (!co_await changed.wait_until(runtime.get_time() + requirement.timeout, is_ready)) {
    co_return Error{refusal.value_or(ErrorCode::kReplicaBehind), "refused by the test"};
  }
  // Like a replica, returns one object for as long as nothing changes.
  const Snapshot& snapshot = snapshots[shard.value];
  const std::shared_ptr<const Snapshot> last = last_snapshots[shard].lock();
  if (last && last->position == snapshot.position && last->fence_version == snapshot.fence_version) co_return last;
  const auto copy = std::make_shared<Snapshot>(snapshot);
  ShardState state{.blocks = snapshot.blocks,
                   .routing = {.fences = fences[shard], .confirmed = {snapshot.fence_version}}};
  for (const VisiblePart& part : snapshot.parts) state.parts.push_back(part.part);
  copy->fence_horizons = list_fence_horizons(state);
  last_snapshots[shard] = copy;
  co_return std::shared_ptr<const Snapshot>(copy);
}

Task<std::vector<std::shared_ptr<const Snapshot>>> TestNode::acquire_fresh_snapshots(std::vector<ShardId> shards) {
  std::vector<std::shared_ptr<const Snapshot>> fresh_snapshots;
  for (const ShardId shard : shards) {
    const auto snapshot = co_await acquire_snapshot(shard, {.timeout = 0s});
    fresh_snapshots.push_back(snapshot ? *snapshot : nullptr);
  }
  co_return fresh_snapshots;
}

TestCluster::TestCluster(uint64_t seed, const QueryOptions& options) : clock(seed), random(seed), map_(make_map()) {
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    nodes_.push_back(std::make_unique<TestNode>(NodeId(index), clock, network_, options, map_));
  }
}

TestCluster::~TestCluster() {
  // Lets cancelled handlers end while the nodes that they refer to still exist.
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    network_.set_silent(NodeId(index), false);
    nodes_[index]->runtime.resume_process();
  }
  clock.run_for(1min);
}

void TestCluster::freeze_node(uint32_t index) {
  nodes_[index]->runtime.halt_process();
  network_.set_silent(NodeId(index), true);
}

void TestCluster::insert_rows(std::vector<TestRow> rows) {
  const ShardRouter router(*map_);
  const BatchKey key{.middle = static_cast<uint32_t>(random.draw_bits())};
  int64_t max_ns = INT64_MIN;
  for (const TestRow& row : rows) max_ns = std::max(max_ns, row.timestamp_ns);
  std::map<ShardId, std::vector<TestRow>> pieces;
  for (TestRow& row : rows)
    pieces[router.get_group(router.select_group(row.routing_key.empty() ? row.service : row.routing_key))
               .select_shard(key)]
        .push_back(std::move(row));
  for (auto& [shard, piece] : pieces) add_block(shard, std::move(piece), max_ns);
}

void TestCluster::change_routing(const RoutingChange& change) {
  ClusterMap map = *map_;
  map.initial_shard_count = map.get_initial_shard_count();
  map.shards.resize(std::max<size_t>(map.shards.size(), change.shard_count), map.shards.front());
  map.routing_changes.push_back(change);
  map_ = std::make_shared<const ClusterMap>(std::move(map));
  const ShardRouter router(*map_);
  for (const auto& node : nodes_) {
    while (node->snapshots.size() < map_->shards.size()) node->snapshots.push_back({ShardId(node->snapshots.size())});
    for (Snapshot& snapshot : node->snapshots) {
      const RoutingVersion version = router.get_fence_version(snapshot.shard);
      if (std::exchange(snapshot.fence_version, version) != version) {
        node->fences[snapshot.shard].push_back({version, snapshot.blocks.last});
      }
    }
  }
}

void TestCluster::add_block(ShardId shard, std::vector<TestRow> rows, int64_t max_batch_timestamp_ns) {
  const BlockNumber block = nodes_[0]->snapshots[shard.value].blocks.last + 1;
  RowBatchBuilder builder;
  for (TestRow& row : rows) {
    visit_as_row(row, [&](const Row& view) { builder.add_row(view); });
    std::tie(row.shard, row.block, row.input_index) = std::tuple(shard, block, rows_.size());
    rows_.push_back(std::move(row));
  }
  const KeyedRows batch{{}, builder.finish(), max_batch_timestamp_ns};
  const BuiltPart part = build_part({&batch, 1}, clock.get_unix_time_ns());
  const PartId id(++last_part_id_);
  const VisiblePart visible{{id, part.summary, {block, block}}, make_part_file(id)};
  for (const auto& node : nodes_) {
    const auto file = node->file_system.create_file(visible.file->path, WriteMode::kBulk);
    file->append_bytes(part.bytes.get_view());
    file->sync_data();
    Snapshot& snapshot = node->snapshots[shard.value];
    snapshot.parts.push_back(visible);
    snapshot.blocks.last = block;
    snapshot.position = snapshot.position + 1;
    node->changed.notify_all();
  }
}

void TestCluster::merge_random_parts() {
  for (const auto& node : nodes_) {
    for (Snapshot& snapshot : node->snapshots) {
      if (snapshot.parts.size() < 2) continue;
      const size_t first_index = random.draw_index(snapshot.parts.size() - 1);
      merge_on_node(*node, snapshot, first_index, random.draw_integer(2, snapshot.parts.size() - first_index));
    }
  }
}

void TestCluster::merge_all_parts() {
  for (const auto& node : nodes_) {
    for (Snapshot& snapshot : node->snapshots) {
      if (!snapshot.parts.empty()) merge_on_node(*node, snapshot, 0, snapshot.parts.size());
    }
  }
}

void TestCluster::merge_on_node(TestNode& node, Snapshot& snapshot, size_t first_index, size_t part_count) {
  std::vector<VisiblePart>& parts = snapshot.parts;
  const auto first = parts.begin() + static_cast<ptrdiff_t>(first_index);
  const auto end = first + static_cast<ptrdiff_t>(part_count);
  std::vector<std::unique_ptr<PartInput>> sources;
  for (const VisiblePart& source : std::span(first, end)) sources.push_back(source.make_input(node.file_system));
  const PartId id(++last_part_id_);
  VisiblePart merged{{id, {}, {first->part.blocks.first, end[-1].part.blocks.last}}, make_part_file(id)};
  const auto output = node.file_system.create_file(merged.file->path, WriteMode::kBulk);
  merged.part.summary = merge_parts(sources, *output, std::atomic<bool>(false));
  output->sync_data();
  parts.insert(parts.erase(first, end), merged);
}

}  // namespace wintrail
