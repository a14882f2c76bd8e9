#include "recovery/given_up_shard.h"

#include "replica/log/give_up.h"
#include "replica/routing/routing_admin.h"

namespace wintrail {
namespace {

constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

Task<bool> quarantine_given_up_shard(ShardCore& core) {
  const ClusterDirectory& directory = core.context.directory;
  const auto is_absent = [&] {
    return may_be_given_up(*directory.get_map(), core.shard) && directory.has_read_store() &&
           !directory.is_store_behind();
  };
  // The map may have been rolled back, so shard 0 must show that nothing is routed to this shard.
  if (!is_absent() || !co_await confirm_routing(NodeEnvironment(core.context), kConfirmationTimeout) || !is_absent())
    co_return false;
  core.log.get_branches().abandon_held_parts(core.parts);
  // Without a log, the files cannot be quarantined.
  const bool is_done = core.log.get_epoch() == Epoch(0) ? core.parts.list_files().empty()
                                                        : core.log.get_branches().get_abandoned_parts().empty();
  co_return is_done;
}

}  // namespace wintrail
