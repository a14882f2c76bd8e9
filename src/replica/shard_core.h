#pragma once

#include <string>

#include "replica/log/start_verifier.h"
#include "replica/parts/part_verifier.h"
#include "replica/removal/mask_cache.h"
#include "replica/tier/object_scrubber.h"

namespace wintrail {

// A replica's log and files, on which its other components work.
struct ShardCore {
  ShardCore(NodeContext& node_context, ShardId shard_id)
      : context(node_context),
        shard(shard_id),
        path(fmt::format("{}/{}", context.shards_directory, shard)),
        changed(context.runtime),
        log(context, shard, path, changed),
        directory(context, path),
        parts(context, log, changed),
        verifier(context, parts),
        follower(context, log),
        start_verifier(context, log, follower),
        masks(*this) {}

  // The position of this node in the order of preference; the replica count if the map does not list it.
  size_t get_rank() const {
    const ReplicaSet& replicas = context.get_placement(shard).replicas;
    return std::ranges::find(replicas, context.node) - replicas.begin();
  }

  // Any replica may propose a periodic entry. The less preferred ones wait this long first, which avoids most
  // conflicts.
  Duration get_proposal_delay() const { return get_rank() * 300ms; }

  // The other nodes that may hold parts: the logged peers, then those that only the map lists. A replica that is being
  // replaced may hold one of a part's two copies.
  ReplicaSet list_other_holders() const {
    ReplicaSet holders = log.list_peers();
    const ShardPlacement& placement = context.get_placement(shard);
    for (const ReplicaSet* const nodes : {&placement.replicas, &placement.retiring_replicas}) {
      for (const NodeId node : *nodes) {
        if (node != context.node && !contains_node(holders, node)) holders.push_back(node);
      }
    }
    return holders;
  }

  // Puts the nodes last whose answer may take a timeout: the unresponsive ones, and the absent replica.
  ReplicaSet order_by_responsiveness(ReplicaSet nodes) const {
    const ShardPlacement& placement = context.get_placement(shard);
    std::ranges::partition(
        nodes, [&](NodeId node) { return !placement.is_absent_replica(node) && context.network.is_responsive(node); });
    return nodes;
  }

  // Nothing expires while its duration is 0.
  RetentionSetting get_retention() const {
    return combine_settings(context.directory.get_map()->get_retention_setting(), log.get_state().retention);
  }

  // Rows that were searched for under a lower count may have been stored since; see QuarantineRun. The map covers a
  // shard that was added after the run's fences.
  uint64_t get_quarantine_run_count() const {
    return std::max(context.directory.get_map()->quarantine_run_count, log.get_state().quarantine_run_id);
  }

  // Verifies a held part's file, and its object, in the background.
  void report_suspect_part(PartId id) {
    if (const auto held = parts.find_logged_part(id)) object_scrubber.report_suspect_object(held->part);
    verifier.report_suspect_part(id);
  }

  // Fails unless the replica may propose an entry now.
  Status check_proposal() const {
    if (Status status = log.check_participation(); !status) return status;
    return follower.check_store();
  }

  NodeContext& context;
  ShardId shard;
  std::string path;
  // Notified after every change of the log or the parts.
  Signal changed;
  ShardLog log;
  PartDirectory directory;
  PartSet parts;
  PartVerifier verifier;
  LogFollower follower;
  StartVerifier start_verifier;
  MaskCache masks;
  ObjectScrubber object_scrubber{context, log};
  // A push from a sender before this position is refused: it may be a late copy of lines that have been deleted since.
  Position min_stage_position;
  // The last epoch for which restore-log has fenced this very process.
  Epoch witnessed_epoch;
};

}  // namespace wintrail
