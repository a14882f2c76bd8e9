#include "replica/parts/disk_repair.h"

#include <spdlog/spdlog.h>

#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kRepairInterval = 3s;
// A listing costs a system call for each part.
constexpr Duration kRescanInterval = 30s;

Task<> reconcile_files(ShardCore& core) {
  // A file that is complete only later may be absent from the listing.
  const std::vector<PartFileStatus> held_files = core.parts.list_files();
  auto changes = co_await core.directory.rescan_files();
  if (!changes) co_return;
  for (const PartFileStatus& file : held_files) {
    if (!changes->absent_paths.contains(file.path)) continue;
    if (const auto held = core.parts.find_file(file.id);
        held && held->path == file.path && !file.is_logged &&
        std::ranges::count(changes->added_files, file.id, &std::pair<PartId, FoundFile>::first) > 0) {
      core.parts.discard_unlogged_part(file.id);
    }
    co_await core.verifier.verify_held_part(file.id);
  }
  for (auto& [id, found] : changes->added_files) {
    // The PartSet keeps it unless it has another copy.
    found.file->is_kept = false;
    core.parts.add_unlogged_part(id, std::move(found), std::nullopt);
  }
}

// Unlogged files normally stay while a part is missing, in case they hold the last copy of its rows.
Task<> free_space_for_fetches(ShardCore& core) {
  if (!core.parts.lacks_space()) co_return;
  const uint64_t generation = core.log.get_generation();
  const Position position = core.log.get_position();
  size_t complete_count = 0;
  for (const NodeId peer : core.log.list_peers()) {
    const auto status = co_await call_node(core.context.network, peer, ReplicaStatusRequest{core.shard});
    if (status && status->state == ReplicaState::kActive && status->epoch == core.log.get_epoch() &&
        status->position >= position) {
      ++complete_count;
    }
  }
  if (complete_count < 2 || generation != core.log.get_generation()) co_return;
  core.parts.remove_obsolete_files(core.follower.get_store_relation() == StoreRelation::kMatching,
                                   /*are_peers_complete=*/true);
}

}  // namespace

Task<> repair_disk(ShardCore& core) {
  for (TimePoint scan_time = core.context.get_time();;) {
    co_await sleep_until_next_multiple(core.context.runtime, kRepairInterval, core.context.directory.get_tick_phase());
    const bool was_displaced = co_await core.log.restore_missing_file();
    if (was_displaced)
      spdlog::error("shard {}: the local log in {} was moved or replaced; writing it again", core.shard, core.path);
    if (was_displaced || core.context.get_time() >= scan_time + kRescanInterval) {
      co_await reconcile_files(core);
      scan_time = core.context.get_time();
    }
    co_await free_space_for_fetches(core);
  }
}

}  // namespace wintrail
