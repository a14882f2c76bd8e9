// Enumerates small states. The expectations use only the names below, and none of the product's comparisons.
#include "recovery/restore_decision.h"

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "../shard_state/test_logs.h"
#include "recovery/history_selection.h"

namespace wintrail {
namespace {

// Each character is a give-up. Digits have ids; letters are from before format version 4, and precede all digits.
struct TestLog {
  std::string give_ups;
  LogChain chain;
};

struct TestLineage {
  std::string kept;
  std::string abandoned;
};

GiveUpId get_id(char give_up) { return GiveUpId(uint64_t{1'000'000} * give_up); }

Lineage make_lineage(const TestLineage& names) {
  Lineage lineage;
  std::ranges::transform(names.kept, std::back_inserter(lineage.kept_ids), get_id);
  for (const char give_up : names.abandoned) lineage.abandoned_ids.insert(get_id(give_up));
  return lineage;
}

bool is_numbered(const std::string& give_ups) { return !give_ups.empty() && std::isdigit(give_ups.back()) != 0; }

TestLog give_up_log(TestLog log, char give_up, uint64_t epoch, uint64_t unix_time_ms) {
  log.give_ups += give_up;
  const ShardState& state = log.chain.get_state();
  const EpochStart start{.position = Position(((epoch - 1) * kPositionsPerEpoch) + get_id(give_up).value),
                         .last_valid_position = state.head.position,
                         .last_valid_block = state.blocks.last,
                         .unix_time_ms = unix_time_ms,
                         .is_give_up = true,
                         .lineage = is_numbered(log.give_ups) ? make_lineage({log.give_ups}) : Lineage()};
  log.chain.set_epoch(Epoch(epoch));
  log.chain.append_entry(encode_entry({.previous = state.head, .type = EntryType::kStartEpoch, .epoch_start = start}),
                         100);
  log.chain = extend_chain(log.chain, 1, give_up);
  return log;
}

// The histories that were given up have the higher epochs.
std::vector<TestLog> make_logs(bool is_clock_reversed) {
  const auto get_time = [=](uint64_t time) { return is_clock_reversed ? 100 - time : time; };
  const TestLog base{"", extend_chain(make_empty_chain(), 2)};
  const TestLog first = give_up_log(base, '1', 4, get_time(3));
  return {base,
          {"", extend_chain(base.chain, 2, 1)},
          {"", extend_chain(base.chain, 1, 2)},
          give_up_log(base, 'a', 6, get_time(1)),
          give_up_log(base, 'b', 2, get_time(2)),
          first,
          give_up_log(base, '2', 4, get_time(4)),
          give_up_log(first, '3', 5, get_time(5))};
}

const std::vector<TestLineage> kLineages = {{""}, {"1"}, {"2"}, {"13"}, {"134", "2"}, {"25", "13"}};

bool is_ancestor(const std::string& ancestor, const std::string& give_ups) {
  return give_ups.starts_with(ancestor) || (is_numbered(give_ups) && !is_numbered(ancestor));
}

struct TestReplica {
  enum State : uint8_t { kAbsent, kEmpty, kRestarted, kRunning } state;
  size_t log_index = 0;

  bool has_log() const { return state >= kRestarted; }
};

ShardSurvey make_survey(const std::array<TestReplica, 3>& replicas, const std::vector<TestLog>& logs,
                        const TestLineage& lineage) {
  ShardSurvey survey{.map = std::make_shared<ClusterMap>(ClusterMap{.shards_per_group = 1,
                                                                    .nodes = {{"a", "a"}, {"b", "b"}, {"c", "c"}},
                                                                    .shards = {{make_replicas({0, 1, 2})}},
                                                                    .format_version = kClusterFormatVersion,
                                                                    .lineage = make_lineage(lineage)})};
  for (NodeId node; node.value < replicas.size(); node = node + 1) {
    const TestReplica& replica = replicas[node.value];
    if (replica.state == TestReplica::kAbsent) continue;
    LogReport& report = survey.reports[node];
    if (!replica.has_log()) continue;
    const LogChain& chain = logs[replica.log_index].chain;
    report.checkpoint = chain.make_checkpoint();
    if (replica.state == TestReplica::kRestarted)
      report.provenance.last_current_position = chain.get_state().head.position;
    for (const LoggedPart& part : chain.get_state().parts) report.held_parts.insert(part.id);
  }
  return survey;
}

class SmallStates : public testing::Test {
 protected:
  void check_state(const std::array<TestReplica, 3>& replicas, const TestLineage& lineage,
                   const RestoreConsent& consent) {
    const ShardSurvey survey = make_survey(replicas, logs, lineage);
    const Result<RestoreDecision> decision = decide_restore(survey, consent);
    const Result<RestoreDecision> reversed = decide_restore(make_survey(replicas, reversed_logs, lineage), consent);
    ASSERT_EQ(static_cast<bool>(decision), static_cast<bool>(reversed)) << "the clock decides";
    std::vector<std::string> histories;
    for (const TestReplica& replica : replicas) {
      if (replica.has_log()) histories.push_back(logs[replica.log_index].give_ups);
    }
    const auto is_abandoned = [&](const std::string& history) {
      return is_numbered(history) && absl::StrContains(lineage.abandoned, history.back());
    };
    const auto is_kept = [&](const std::string& history) {
      return !is_numbered(history) || absl::StrContains(lineage.kept, history.back());
    };
    const auto absent_count = std::ranges::count(replicas, TestReplica::kAbsent, &TestReplica::state);
    const auto empty_count = std::ranges::count(replicas, TestReplica::kEmpty, &TestReplica::state);
    if (!decision) {
      // The fault model needs no consent: every node answers, one disk at most is lost, and one history includes the
      // others.
      const bool has_descendant = std::ranges::any_of(histories, [&](const std::string& history) {
        return std::ranges::all_of(
            histories, [&](const std::string& other) { return is_ancestor(other, history) && is_kept(other); });
      });
      ASSERT_FALSE(absent_count == 0 && empty_count <= 1 && has_descendant && !has_continued_history(replicas) &&
                   std::ranges::count(replicas, TestReplica::kRunning, &TestReplica::state) < 2)
          << decision.get_error().message;
      ++refusal_count;
      return;
    }
    ++plan_count;
    ASSERT_TRUE(!has_continued_history(replicas) || !consent.kept_lineages.empty() ||
                !std::ranges::all_of(histories, is_kept));
    ASSERT_TRUE(consent.allows_data_loss ||
                (empty_count <= 1 && absent_count <= (consent.given_up_nodes.empty() ? 0 : 1)));
    ASSERT_TRUE(decision->is_give_up || (empty_count <= 1 && absent_count == 0));
    ASSERT_EQ(decision->plan.has_value(), !histories.empty());
    if (!decision->plan) return;
    ASSERT_EQ(decision->plan->get_source(), reversed->plan->get_source()) << "the clock decides";
    const TestLog& kept = logs[replicas[decision->plan->get_source().value].log_index];
    ASSERT_TRUE(is_kept(kept.give_ups) || (consent.allows_data_loss && std::ranges::all_of(histories, is_abandoned)));
    const bool is_named = consent.kept_lineages.contains(find_history_id(kept.chain.get_state().epoch_starts));
    for (const std::string& history : histories)
      ASSERT_TRUE(is_ancestor(history, kept.give_ups) || is_abandoned(history) || is_named)
          << kept.give_ups << " replaces " << history;
    check_positions(survey, *decision, make_lineage(lineage));
  }

  // Two replicas of one history have a block that its descendant on the third lacks.
  bool has_continued_history(const std::array<TestReplica, 3>& replicas) const {
    return std::ranges::any_of(replicas, [&](const TestReplica& third) {
      if (!third.has_log()) return false;
      const TestLog& descendant = logs[third.log_index];
      const auto list_ids = [](const TestLog& log) {
        std::set<PartId> ids;
        for (const LoggedPart& part : log.chain.get_state().parts) ids.insert(part.id);
        return ids;
      };
      std::vector<std::string> histories;
      for (const TestReplica& replica : replicas) {
        const TestLog& log = logs[replica.log_index];
        if (replica.has_log() && log.give_ups != descendant.give_ups &&
            is_ancestor(log.give_ups, descendant.give_ups) &&
            !std::ranges::includes(list_ids(descendant), list_ids(log))) {
          histories.push_back(log.give_ups);
        }
      }
      return histories.size() == 2 && histories[0] == histories[1];
    });
  }

  // Each reported position keeps its entry, or is refused.
  static void check_positions(const ShardSurvey& survey, const RestoreDecision& decision, const Lineage& lineage) {
    const LogChain restored(decision.plan->make_checkpoint(
        {.epoch = decision.epoch, .lineage = lineage, .has_rejected_history = decision.has_rejected_history}));
    for (const auto& [node, report] : survey.reports) {
      const LogChain chain(report.checkpoint);
      for (const EncodedEntry& encoded : chain.get_recent_entries()) {
        ASSERT_TRUE(restored.relate_point(encoded.point) == ChainRelation::kContained ||
                    find_invalidating_restore(restored.get_state(), encoded.point.position) != nullptr)
            << "position " << encoded.point.position.value;
      }
    }
  }

  const std::vector<TestLog> logs = make_logs(false);
  const std::vector<TestLog> reversed_logs = make_logs(true);
  size_t plan_count = 0;
  size_t refusal_count = 0;
};

TEST_F(SmallStates, EveryDecisionKeepsTheInvariants) {
  std::vector<TestReplica> states{{TestReplica::kAbsent}, {TestReplica::kEmpty}};
  for (size_t index = 0; index < logs.size(); ++index)
    states.insert(states.end(), {{TestReplica::kRestarted, index}, {TestReplica::kRunning, index}});
  const std::vector<RestoreConsent> consents = {
      {},
      {.given_up_nodes = {NodeId(0), NodeId(1)}},
      {.allows_data_loss = true},
      {.kept_lineages = {GiveUpId()}},
      {.kept_lineages = {find_history_id(logs[4].chain.get_state().epoch_starts)}}};
  for (size_t first = 0; first < states.size(); ++first) {
    for (size_t second = first; second < states.size(); ++second) {
      for (size_t third = second; third < states.size(); ++third) {
        for (size_t index = 0; index < kLineages.size() * consents.size(); ++index) {
          check_state({states[first], states[second], states[third]}, kLineages[index / consents.size()],
                      consents[index % consents.size()]);
          ASSERT_FALSE(HasFailure()) << "states " << first << " " << second << " " << third << ", lineage and consent "
                                     << index;
        }
      }
    }
  }
  EXPECT_GT(plan_count, 5000);
  EXPECT_GT(refusal_count, 5000);
}

TEST(SelectLineage, OffersAnAncestorThatTheLatestLineageHasForgotten) {
  const std::vector<HeldLineage> held{
      {make_lineage({"12"}), "a"}, {make_lineage({"23"}), "b"}, {make_lineage({"34"}), "c"}};
  EXPECT_FALSE(select_lineage(held, {}, get_id('9')));
  EXPECT_EQ(*select_lineage(held, {.kept_lineages = {get_id('4')}}, get_id('9')), make_lineage({"349", "12"}));
}

TEST(SelectLineage, KeepsTheDescendantOrTheChoiceInEverySubset) {
  const auto knows = [](const TestLineage& lineage, const TestLineage& other) {
    return std::ranges::all_of(other.kept + other.abandoned, [&](char give_up) {
      return absl::StrContains((lineage.kept + lineage.abandoned), give_up);
    });
  };
  for (uint32_t subset = 1; subset < 1U << kLineages.size(); ++subset) {
    std::vector<TestLineage> members;
    std::vector<HeldLineage> held;
    for (size_t index = 0; index < kLineages.size(); ++index) {
      if ((subset >> index & 1) == 0) continue;
      members.push_back(kLineages[index]);
      held.push_back({make_lineage(kLineages[index]), fmt::format("node-{}", index)});
    }
    std::vector<TestLineage> maximal_members;
    std::ranges::copy_if(members, std::back_inserter(maximal_members), [&](const TestLineage& member) {
      return std::ranges::count_if(members, [&](const TestLineage& other) { return knows(other, member); }) == 1;
    });
    const Result<Lineage> unchosen = select_lineage(held, {.allows_data_loss = true}, get_id('9'));
    ASSERT_EQ(static_cast<bool>(unchosen), maximal_members.size() == 1) << subset;
    if (unchosen) EXPECT_EQ(*unchosen, make_lineage(maximal_members[0]));
    for (const TestLineage& member : unchosen ? std::vector<TestLineage>() : maximal_members) {
      const GiveUpId id = get_id(member.kept.back());
      EXPECT_THAT(unchosen.get_error().message, testing::HasSubstr(fmt::format("{:016x}", id)));
      TestLineage expected{member.kept + '9'};
      for (const TestLineage& other : members) {
        std::ranges::copy_if(other.kept + other.abandoned, std::back_inserter(expected.abandoned),
                             [&](char give_up) { return !absl::StrContains(member.kept, give_up); });
      }
      EXPECT_EQ(*select_lineage(held, {.kept_lineages = {id}}, get_id('9')), make_lineage(expected));
    }
  }
}

}  // namespace
}  // namespace wintrail
