#include "recovery/restore_plan.h"

#include <gtest/gtest.h>

#include "../shard_state/test_logs.h"

namespace wintrail {
namespace {

using Reports = std::map<NodeId, LogReport>;

// A node without a chain did not answer. Each part has its id as its only batch key.
Reports make_reports(const std::vector<LogChain>& chains) {
  Reports reports;
  for (const LogChain& chain : chains) {
    LogReport& report = reports[NodeId(reports.size())] = {chain.make_checkpoint()};
    for (const LoggedPart& part : chain.get_state().parts) {
      report.held_parts.insert(part.id);
      report.batch_keys[part.id] = {{.low = static_cast<uint32_t>(part.id.value)}};
    }
  }
  return reports;
}

RestorePlan make_plan(const std::vector<LogChain>& chains) { return RestorePlan(make_reports(chains)); }

LogChain make_base() { return extend_chain(make_empty_chain(), 5); }

ShardState restore_state(const Reports& reports) { return RestorePlan(reports).make_checkpoint({Epoch(2)}).state; }

TEST(RestorePlan, TakesAnUncontestedExtension) {
  EXPECT_EQ(make_plan({make_base(), extend_chain(make_base(), 2), make_base()}).get_source(), NodeId(1));
  EXPECT_EQ(make_plan({make_base(), extend_chain(make_base(), 50, 0, /*kept_entry_count=*/8)}).get_source(), NodeId(1));
}

TEST(RestorePlan, PrefersTheForkThatTwoShareToALongerOne) {
  const LogChain shared = extend_chain(make_base(), 1, 1);
  EXPECT_EQ(make_plan({extend_chain(make_base(), 9, 2), shared, extend_chain(shared, 1)}).get_source(), NodeId(2));
}

TEST(RestorePlan, IgnoresTheAgreementOfANodeThatIsNoVoter) {
  const LogChain acknowledged = extend_chain(make_base(), 1, 1);
  LogChain fork = extend_chain(make_base(), 1, 2);
  EXPECT_LT(make_plan({acknowledged, acknowledged, extend_chain(fork, 1), extend_chain(fork, 1)}).get_source(),
            NodeId(2));
  fork.append_entry(
      encode_entry({fork.get_state().head, 0, EntryType::kChangeReplicas, {}, make_replicas({0, 3, 2}), 2}), 100);
  EXPECT_LT(make_plan({acknowledged, acknowledged, fork, fork}).get_source(), NodeId(2));
}

TEST(RestorePlan, IgnoresEntriesThatAReplicaTookWhileItWasNotCurrent) {
  const LogChain fork = extend_chain(make_base(), 1, 2);
  Reports reports = make_reports({extend_chain(make_base(), 2, 1), fork, fork});
  reports[NodeId(1)].provenance.last_current_position = Position(5);
  EXPECT_EQ(RestorePlan(reports).get_source(), NodeId(0));
}

TEST(RestorePlan, PrefersTheForkWhosePartsStillExist) {
  LogChain merged = make_base();
  merged.append_entry(encode_entry(make_entry(merged, EntryType::kMergeParts, make_range(1, 5), 1)), 100);
  Reports reports = make_reports({merged, LogChain(), extend_chain(make_base(), 1, 2)});
  reports[NodeId(2)].held_parts.erase(make_base().get_state().parts.back().id);
  EXPECT_EQ(RestorePlan(reports).get_source(), NodeId(0));
  EXPECT_EQ(restore_state(reports).blocks, make_range(1, 6));
}

LogChain append_fence(LogChain chain) {
  const RoutingEntry routing{.progress = {.fence_version = RoutingVersion(1)}};
  chain.append_entry(
      encode_entry({.previous = chain.get_state().head, .type = EntryType::kFenceRouting, .routing = routing}), 100);
  return chain;
}

LogChain append_retention_changes(LogChain chain, uint64_t entry_count) {
  for (uint64_t version = 1; version <= entry_count; ++version) {
    LogEntry entry{.previous = chain.get_state().head, .type = EntryType::kSetRetention};
    entry.retention = {version, 1h};
    chain.append_entry(encode_entry(entry), 100);
  }
  return chain;
}

// A second voter has seen that branch, and its block could not be appended to the other.
TEST(RestorePlan, PrefersTheForkWithABlockAndAFenceToALongerOne) {
  const LogChain longer = append_retention_changes(extend_chain(make_base(), 1, 2), 2);
  for (const LogChain& fenced :
       {append_fence(extend_chain(make_base(), 1, 1)), extend_chain(append_fence(make_base()), 1, 1)}) {
    EXPECT_EQ(make_plan({longer, LogChain(), fenced}).get_source(), NodeId(2));
  }
}

TEST(RestorePlan, PrefersALongerForkToOneWithOnlyAFence) {
  EXPECT_EQ(make_plan({append_fence(make_base()), LogChain(), append_retention_changes(make_base(), 2)}).get_source(),
            NodeId(2));
}

TEST(RestorePlan, PrefersTheNewestEpoch) {
  EXPECT_EQ(make_plan({extend_chain(make_base(), 9), extend_chain(make_empty_chain(2), 5)}).get_source(), NodeId(1));
}

TEST(RestorePlan, NeedsEveryReplicaAndAtMostOneIncompleteLog) {
  EXPECT_EQ(make_plan({make_base(), make_base()}).list_missing_nodes(), make_replicas({2}));
  EXPECT_EQ(make_plan({make_base(), LogChain()}).list_missing_nodes(), make_replicas({2}));
  EXPECT_TRUE(make_plan({make_base(), make_base(), LogChain()}).check_log_count());
  EXPECT_FALSE(make_plan({make_base(), LogChain(), LogChain()}).check_log_count());
  EXPECT_FALSE(make_plan({make_base(), LogChain(), LogChain(), make_base()}).check_log_count());
  Reports reports = make_reports({make_base(), make_base(), LogChain()});
  reports[NodeId(1)].provenance.is_incomplete = true;
  EXPECT_FALSE(RestorePlan(reports).check_log_count());
  EXPECT_EQ(make_plan({make_base()}).get_source(), NodeId(0));
  EXPECT_THROW(make_plan({LogChain(), LogChain(), LogChain()}), Failure);
}

TEST(RestorePlan, AppendsTheOtherOfTwoForksAndInvalidatesThePositionsOfBoth) {
  const ShardState state =
      restore_state(make_reports({extend_chain(make_base(), 1, 1), LogChain(), extend_chain(make_base(), 1, 2)}));
  EXPECT_EQ(state.blocks, make_range(1, 7));
  EXPECT_EQ(state.head.position, Position(kPositionsPerEpoch + 1));
  EXPECT_EQ(find_invalidating_restore(state, Position(5)), nullptr);
  EXPECT_NE(find_invalidating_restore(state, Position(6)), nullptr);
  EXPECT_EQ(find_invalidating_restore(state, state.head.position), nullptr);
}

TEST(RestorePlan, DoesNotAppendABlockThatSharesABatchKey) {
  const LogChain fork = extend_chain(make_base(), 1, 2);
  const LogChain kept = extend_chain(make_base(), 2, 1);
  Reports reports = make_reports({kept, LogChain(), fork});
  reports[NodeId(2)].batch_keys[fork.get_state().parts.back().id] =
      reports[NodeId(0)].batch_keys[kept.get_state().parts.back().id];
  EXPECT_EQ(restore_state(reports).blocks, make_range(1, 7));
}

TEST(RestorePlan, KeepsOnlySharedPositionsValidWithoutTheThirdReplica) {
  const LogChain longer = extend_chain(make_base(), 2);
  EXPECT_EQ(restore_state(make_reports({longer, make_base()})).epoch_starts.at(0).last_valid_position, Position(5));
  EXPECT_EQ(restore_state(make_reports({longer, make_base(), LogChain()})).epoch_starts.at(0).last_valid_position,
            Position(7));
}

}  // namespace
}  // namespace wintrail
