#include "recovery/quarantine_run.h"

namespace wintrail {
namespace {

// Longer than a gateway works on an insert, and than the store on the append that follows BranchRecovery's check.
constexpr Duration kStartDelay = 15s;

}  // namespace

Task<Result<QuarantineRun>> begin_quarantine_run(Runtime& runtime, ClusterDirectory& directory) {
  // Two updates that write equal maps both succeed, so concurrent runs must not choose the same id.
  const uint64_t random_step = 2 * (runtime.draw_random() % (uint64_t{1} << 32));
  QuarantineRun run{.start_delay = kStartDelay};
  const Status status = co_await directory.update_map([&](ClusterMap& map) {
    if (!map.has_newest_format())
      throw_failure(ErrorCode::kConflict, "recover-quarantine needs format version {}; upgrade every node first",
                    kClusterFormatVersion);
    map.quarantine_run_count += random_step + (has_quarantine_run(map) ? 2 : 1);
    run.id = map.quarantine_run_count;
  });
  co_return status ? Result<QuarantineRun>(run) : status.get_error();
}

Task<Status> check_quarantine_run(ClusterDirectory& directory, uint64_t run_id) {
  if (const Status status = co_await directory.refresh_map(); !status) co_return status;
  if (directory.get_map()->quarantine_run_count == run_id) co_return Ok{};
  co_return make_error(ErrorCode::kConflict,
                       "another recover-quarantine has started; repeat this command once that one has ended");
}

Task<Status> end_quarantine_run(ClusterDirectory& directory, uint64_t run_id) {
  co_return co_await directory.update_map([&](ClusterMap& map) {
    if (has_quarantine_run(map) && map.quarantine_run_count == run_id) ++map.quarantine_run_count;
  });
}

}  // namespace wintrail
