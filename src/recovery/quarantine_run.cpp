#include "recovery/quarantine_run.h"

#include "replica/quorum.h"
#include "replica/routing/routing_admin.h"
#include "replica/shard_calls.h"

namespace wintrail {
namespace {

constexpr Duration kFenceTimeout = 10s;
constexpr Duration kRoutingTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;

Error make_superseded_error() {
  return make_error(ErrorCode::kConflict,
                    "another recover-quarantine has started; repeat this command once that one has ended");
}

// Yields the highest id among the shards' last fences.
Task<Result<uint64_t>> fence_shards(NodeEnvironment environment, uint64_t run_id) {
  // A rolled-back map could lack a shard.
  if (const Status status = co_await confirm_routing(environment, kRoutingTimeout); !status)
    co_return status.get_error();
  const size_t shard_count = environment.directory.get_map()->shards.size();
  const auto ids =
      co_await call_all_shards(environment, make_shard_requests(FenceRecoveryRequest{.run_id = run_id}, shard_count),
                               {.timeout = kFenceTimeout + 1s});
  co_return ids ? Result<uint64_t>(std::ranges::max(*ids)) : ids.get_error();
}

}  // namespace

Task<Result<QuarantineRun>> begin_quarantine_run(NodeEnvironment environment) {
  // Two updates that write equal maps both succeed, so concurrent runs must not choose the same id.
  const uint64_t random_step = 2 * (environment.runtime.draw_random() % (uint64_t{1} << 32));
  QuarantineRun run;
  const Status status = co_await environment.directory.update_map([&](ClusterMap& map) {
    if (!map.has_supported_format())
      throw_failure(ErrorCode::kConflict, "recover-quarantine needs format version {}; upgrade every node first",
                    kPreviousClusterFormatVersion);
    map.quarantine_run_count += random_step + (is_run_in_progress(map.quarantine_run_count) ? 2 : 1);
    run.id = map.quarantine_run_count;
  });
  if (!status) co_return status.get_error();
  const Result<uint64_t> fenced_id = co_await fence_shards(environment, run.id);
  if (!fenced_id) co_return fenced_id.get_error();
  if (*fenced_id == run.id) co_return run;
  // Every map may have lost that run, and the next one needs a higher id.
  (void)co_await environment.directory.update_map(
      [&](ClusterMap& map) { map.quarantine_run_count = std::max(map.quarantine_run_count, *fenced_id); });
  co_return make_superseded_error();
}

Task<Result<uint64_t>> serve_recovery_fence(ShardCore& core, Quorum& quorum, uint64_t run_id) {
  const TimePoint deadline = core.context.get_time() + kFenceTimeout;
  while (core.log.get_state().quarantine_run_id < run_id) {
    if (const Status status = core.check_proposal(); !status) co_return status.get_error();
    if (core.context.get_time() >= deadline)
      co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not append in time", core.shard);
    if (!co_await quorum.propose_entry(core.log.get_state().head,
                                       {.type = EntryType::kFenceRecovery, .quarantine_run_id = run_id}))
      co_await sleep_for(core.context.runtime, kRetryDelay);
  }
  const uint64_t fenced_id = core.log.get_state().quarantine_run_id;
  const Status status = co_await quorum.confirm_blocks({}, deadline);
  co_return status ? Result<uint64_t>(fenced_id) : status.get_error();
}

Task<Status> check_quarantine_run(ClusterDirectory& directory, uint64_t run_id) {
  if (const Status status = co_await directory.refresh_map(); !status) co_return status;
  if (directory.get_map()->quarantine_run_count == run_id) co_return Ok{};
  co_return make_superseded_error();
}

Task<Status> end_quarantine_run(ClusterDirectory& directory, uint64_t run_id) {
  co_return co_await directory.update_map([&](ClusterMap& map) {
    if (is_run_in_progress(run_id) && map.quarantine_run_count == run_id) ++map.quarantine_run_count;
  });
}

}  // namespace wintrail
