// What restore-log does with one shard, as a pure function of the replicas' reports and the operator's consent.
// See docs/internals/replication.md.
#pragma once

#include <memory>
#include <optional>

#include "coordination/log_store.h"
#include "recovery/restore_consent.h"
#include "recovery/restore_plan.h"

namespace wintrail {

// All that restore-log has learned about a shard.
struct ShardSurvey {
  ShardId shard;
  std::shared_ptr<const ClusterMap> map;
  // From each node that answered. One without a log has epoch 0.
  std::map<NodeId, LogReport> reports;
  // From the nodes that are running, but cannot read or write their log.
  std::map<NodeId, std::string> node_errors;
  // Read after the reports, so that a healthy store is never behind them.
  HeadValue store_head;
  // The store's log has the highest epoch, and continues every reported log of that epoch.
  bool is_store_matching = false;

  // The replicas and the retiring nodes, by the map.
  ReplicaSet list_placed_nodes() const;
  // Also counts fences and retirements.
  Epoch get_highest_epoch() const;
};

enum class RestoreAction : uint8_t { kKeepStoreLog, kCreateEmptyLog, kRewriteLog };

struct RestoreDecision {
  RestoreAction action = RestoreAction::kKeepStoreLog;
  // The shard's epoch after the action.
  Epoch epoch;
  // Present if a report has a usable log.
  std::optional<RestorePlan> plan;
  // It relies on the consent, so the cluster map must record a give-up first.
  bool is_give_up = false;
  // A given-up voter may have moved the shard, or have acknowledged entries that no report has.
  bool may_lose_entries = false;
  // See EpochSettings.
  bool has_rejected_history = false;
  // Two replicas take the store's empty log, and would then wait for the third, so a second decision must follow.
  bool needs_start = false;
};

// The nodes whose reports decide_restore needs, given those in `survey`. It reads nothing of the store. Some
// are known only once every node that was asked has answered or timed out.
ReplicaSet list_required_nodes(const ShardSurvey& survey, const RestoreConsent& consent, bool has_all_answers);

// The error is the refusal, and names the option that would overcome it. With `is_fenced`, the reports are those of
// fenced replicas, which only a new epoch releases.
Result<RestoreDecision> decide_restore(const ShardSurvey& survey, const RestoreConsent& consent,
                                       bool is_fenced = false);

}  // namespace wintrail
