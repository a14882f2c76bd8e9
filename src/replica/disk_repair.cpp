#include "replica/disk_repair.h"

#include <spdlog/spdlog.h>

namespace wintrail {
namespace {

constexpr Duration kRepairInterval = 3s;

Task<> restore_vanished_files(ShardCore& core) {
  if (!co_await core.log.restore_missing_file()) co_return;
  spdlog::error("shard {}: the local log in {} was moved or replaced; writing it again", core.shard, core.path);
  const auto ids = co_await core.directory.list_file_ids();
  if (!ids) co_return;
  for (const PartFileStatus& file : core.parts.list_files()) {
    if (!ids->contains(file.id)) core.verifier.report_suspect_part(file.id);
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
  while (true) {
    co_await sleep_for(core.context.runtime, kRepairInterval);
    co_await restore_vanished_files(core);
    co_await free_space_for_fetches(core);
  }
}

}  // namespace wintrail
