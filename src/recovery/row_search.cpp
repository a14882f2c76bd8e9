#include "recovery/row_search.h"

#include "replica/routing/routing_admin.h"
#include "replica/shard_calls.h"
#include "replica/tier/object_work.h"

namespace wintrail {
namespace {

constexpr Duration kRoutingTimeout = 5s;
// The search may read every row of a busy service.
constexpr CallOptions kSearchOptions{.timeout = 30min, .is_bulk = true, .cancels_handler = true};

RowScope make_scope(const ServiceTimeRanges& services) {
  RowScope scope{.min_time_ns = INT64_MAX, .max_time_ns = INT64_MIN, .services = &services};
  for (const auto& [service, range] : services) {
    scope.min_time_ns = std::min(scope.min_time_ns, range.first);
    scope.max_time_ns = std::max(scope.max_time_ns, range.second);
  }
  return scope;
}

std::vector<uint64_t> count_rows(FileSystem& file_system, const std::shared_ptr<const Snapshot>& snapshot,
                                 const SearchRowsRequest& request) {
  std::vector<uint64_t> row_counts(request.checksums.size());
  RowScope scope = make_scope(request.services);
  scope.blocks = snapshot->blocks;
  for (const VisiblePart& visible : snapshot->parts) {
    const PartSummary& summary = visible.part.summary;
    if (summary.max_timestamp_ns < scope.min_time_ns || summary.min_timestamp_ns > scope.max_time_ns) continue;
    visit_row_checksums(file_system, visible, scope, [&](const RowChecksum& row) {
      const auto found = std::ranges::lower_bound(request.checksums, row.value);
      if (found != request.checksums.end() && *found == row.value) ++row_counts[found - request.checksums.begin()];
    });
  }
  return row_counts;
}

}  // namespace

void RowSearchBuilder::add_row(std::string_view service, int64_t timestamp_ns, uint64_t checksum) {
  auto& [min_ns, max_ns] = request_.services.try_emplace(std::string(service), INT64_MAX, INT64_MIN).first->second;
  min_ns = std::min(min_ns, timestamp_ns);
  max_ns = std::max(max_ns, timestamp_ns);
  request_.checksums.push_back(checksum);
}

SearchRowsRequest RowSearchBuilder::finish() {
  std::vector<uint64_t>& checksums = request_.checksums;
  std::ranges::sort(checksums);
  checksums.erase(std::ranges::unique(checksums).begin(), checksums.end());
  return std::exchange(request_, {});
}

Task<Result<RowSearchResult>> search_cluster_rows(NodeEnvironment environment, SearchRowsRequest request) {
  // An old or rolled-back map could lack a shard that holds some of the rows.
  Status status = co_await environment.directory.refresh_map();
  if (status) status = co_await confirm_routing(environment, kRoutingTimeout);
  if (!status) co_return status.get_error();
  const size_t shard_count = environment.directory.get_map()->shards.size();
  const auto replies = co_await call_all_shards(environment, make_shard_requests(request, shard_count), kSearchOptions);
  if (!replies) co_return replies.get_error();
  RowSearchResult result{std::vector<uint64_t>(request.checksums.size())};
  std::set<uint64_t> deletion_ids;
  for (const RowSearchResult& reply : *replies) {
    for (size_t index = 0; index < result.row_counts.size(); ++index)
      result.row_counts[index] += reply.row_counts.at(index);
    for (const DeletionRequest& deletion : reply.deletions) {
      if (deletion_ids.insert(deletion.id).second) result.deletions.push_back(deletion);
    }
    result.may_lack_deletions |= reply.may_lack_deletions;
  }
  co_return result;
}

Task<Result<RowSearchResult>> serve_row_search(ShardCore& core, SnapshotSource& snapshots, SearchRowsRequest request) {
  const auto snapshot = co_await snapshots.acquire_snapshot({});
  if (!snapshot) co_return snapshot.get_error();
  auto row_counts = co_await run_part_reads(
      core.context.runtime, WorkClass::kTransfer,
      std::bind_front(count_rows, std::ref(core.context.file_system), *snapshot, std::move(request)));
  if (!row_counts) co_return row_counts.get_error();
  const ShardState& state = core.log.get_state();
  RowSearchResult result{std::move(*row_counts)};
  for (const LoggedDeletion& deletion : state.deletion_log.deletions) result.deletions.push_back(deletion.request);
  result.may_lack_deletions = result.deletions.size() >= kMaxLoggedDeletionCount ||
                              std::ranges::any_of(state.epoch_starts, &EpochStart::has_unknown_deletions);
  co_return result;
}

}  // namespace wintrail
