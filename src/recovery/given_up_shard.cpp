#include "recovery/given_up_shard.h"

#include "replica/log/give_up.h"
#include "replica/routing/routing_admin.h"

namespace wintrail {
namespace {

constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

Task<bool> quarantine_given_up_shard(ShardCore& core, BlockQuarantine& quarantine) {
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
  if (!is_done) co_return false;
  // A retry may have stored the deleted lines in another shard, and another holder may quarantine them.
  for (const LoggedDeletion& deletion : std::vector(core.log.get_state().deletion_log.deletions)) {
    if (deletion.row_count > 0 && !co_await quarantine.report_unrepeated_deletion(core.shard, deletion.request))
      co_return false;
  }
  co_return is_absent();
}

}  // namespace wintrail
