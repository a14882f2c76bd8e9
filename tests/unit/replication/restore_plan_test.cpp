#include "replication/restore_plan.h"

#include <gtest/gtest.h>

#include "test_logs.h"

namespace wintrail {
namespace {

// A node without a chain did not answer.
Result<NodeId> select_chain(const std::vector<LogChain>& logs, bool allows_data_loss = false) {
  std::map<NodeId, LogChain> chains;
  for (const LogChain& chain : logs) chains.emplace(NodeId(chains.size()), chain);
  return select_restored_chain(chains, allows_data_loss);
}

LogChain make_base() { return extend_chain(make_empty_chain(), 5); }

TEST(RestorePlan, TakesAnUncontestedExtension) {
  EXPECT_EQ(*select_chain({make_base(), extend_chain(make_base(), 2), make_base()}), NodeId(1));
  EXPECT_EQ(*select_chain({make_base(), extend_chain(make_base(), 50, 0, /*kept_entry_count=*/8)}), NodeId(1));
}

TEST(RestorePlan, PrefersTheForkThatTwoShareToALongerOne) {
  const LogChain shared = extend_chain(make_base(), 1, 1);
  EXPECT_EQ(*select_chain({extend_chain(make_base(), 9, 2), shared, extend_chain(shared, 1)}), NodeId(2));
}

TEST(RestorePlan, IgnoresTheAgreementOfANodeThatIsNoVoter) {
  const LogChain acknowledged = extend_chain(make_base(), 1, 1);
  LogChain fork = extend_chain(make_base(), 1, 2);
  EXPECT_LT(*select_chain({acknowledged, acknowledged, extend_chain(fork, 1), extend_chain(fork, 1)}), NodeId(2));
  fork.append_entry(
      encode_entry({fork.get_state().head, 0, EntryType::kChangeReplicas, {}, make_replicas({0, 3, 2}), 2}), 100);
  EXPECT_LT(*select_chain({acknowledged, acknowledged, fork, fork}), NodeId(2));
}

TEST(RestorePlan, PrefersTheNewestEpoch) {
  EXPECT_EQ(*select_chain({extend_chain(make_base(), 9), extend_chain(make_empty_chain(2), 5)}), NodeId(1));
}

TEST(RestorePlan, RefusesWhenAnAbsentReplicaMayHoldAcknowledgedEntries) {
  EXPECT_EQ(select_chain({make_base(), LogChain()}).get_error().code, ErrorCode::kNotEnoughReplicas);
  EXPECT_EQ(select_chain({extend_chain(make_base(), 1, 1), extend_chain(make_base(), 1, 2)}).get_error().code,
            ErrorCode::kLogDiverged);
  EXPECT_EQ(select_chain({make_base(), LogChain(), LogChain()}).get_error().code, ErrorCode::kNotEnoughReplicas);
  EXPECT_EQ(*select_chain({make_base(), LogChain(), LogChain(), make_base()}), NodeId(0));
  EXPECT_EQ(*select_chain({make_base()}, /*allows_data_loss=*/true), NodeId(0));
  EXPECT_FALSE(select_chain({LogChain(), LogChain(), LogChain()}, /*allows_data_loss=*/true));
}

}  // namespace
}  // namespace wintrail
