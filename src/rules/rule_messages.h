// The messages between the nodes that evaluate rules. None is sent before format version 4.
#pragma once

#include <limits>

#include "rpc/network.h"
#include "rules/rule_state.h"

namespace wintrail {

// Asks which rules a node has, and what its wall clock reads.
struct RuleCatalogRequest {
  static constexpr MessageType kType = MessageType::kRuleCatalog;
  struct Reply {
    int64_t unix_time_ns = 0;
    uint64_t catalog_hash = 0;
    std::optional<std::vector<uint64_t>> rule_keys;  // Sorted. Absent if the catalog is the known one.
  };

  uint64_t known_catalog_hash = 0;
  // The receiver asks back if it does not know this one.
  uint64_t sender_catalog_hash = 0;
};

struct RuleStateRequest {
  static constexpr MessageType kType = MessageType::kRuleState;
  enum class Outcome : uint8_t {
    kIncomplete,  // The receiver does not evaluate the rule, or its attempt has failed.
    kInProgress,  // Ask again.
    kComplete,
  };
  struct Reply {
    std::optional<RuleState> state;  // Present if it is ahead of `known_progress`.
    Outcome outcome = Outcome::kIncomplete;
    // The following defaults are those of release 0.4.0, and prove nothing.
    bool lacks_rule = false;
    // The receiver has had the rule since this time. Before it, it may have sent alerts that its state does not show.
    int64_t start_ns = std::numeric_limits<int64_t>::max();
    bool is_evaluating = false;
    DeliveredRange delivered_range;
    bool has_alertmanager = false;
    // For a receiver without a checkpoint: the last time of a recording rule whose samples it knows to be written.
    int64_t written_ns = 0;
  };

  uint64_t rule_key = 0;
  RuleProgress known_progress;
  // If set, the receiver waits for up to a second for its last evaluation that is due at this time.
  std::optional<int64_t> awaited_time_ns;
};

struct RuleReport {
  uint64_t key = 0;
  uint64_t version = 0;
  RuleDefinition definition;
  RuleState state;
};

// Asks for the tenant's rules of which the receiver is a holder.
struct RuleListRequest {
  static constexpr MessageType kType = MessageType::kRuleList;
  struct Reply {
    std::vector<RuleReport> rules;
    std::vector<RuleFileError> file_errors;
  };

  std::string tenant;
};

}  // namespace wintrail
