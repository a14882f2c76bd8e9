// Runs a node's rules, and lists those of the cluster. It uses neither the store nor the disk. For the event loop
// thread.
#pragma once

#include "rules/rule_runner.h"
#include "rules/ruler_options.h"

namespace wintrail {

struct RuleListing {
  struct Entry {
    // The latest state, with the definition that produced it if a node still has that.
    RuleReport report;
    std::vector<NodeId> holders;  // Those that answered.
    bool has_several_versions = false;
  };

  std::vector<Entry> entries;  // Sorted by file, group and index.
  // Refused files and nodes that did not answer, with the nodes' names.
  std::vector<std::string> warnings;
};

struct TenantRuleStatistics {
  RuleCounters counters;
  uint64_t loaded_rule_count = 0;
  uint64_t file_error_count = 0;
  // These count the rules of which this node is the first holder, so the nodes' values add up.
  uint64_t assigned_rule_count = 0;
  uint64_t unhealthy_rule_count = 0;
  uint64_t single_machine_rule_count = 0;
  uint64_t pending_alert_count = 0;
  uint64_t firing_alert_count = 0;
};

struct RulerStatistics {
  std::map<std::string, TenantRuleStatistics> tenants;
  std::vector<DestinationStatistics> destinations;
};

// The last evaluation time whose samples were written, by the key of a recording rule.
using WrittenTimes = std::map<uint64_t, int64_t>;

class Ruler {
 public:
  // The referenced objects outlive this one, and `network` stops serving before it is destroyed. Throws what
  // check_ruler_options throws.
  Ruler(NodeId node, Runtime& runtime, Network& network, RulePeers::MapSource get_map, HttpClient& client,
        RuleQueryFunction run_query, const RulerOptions& options);

  // A rule that keeps its name and labels keeps its state. The alerts of a removed rule expire, since another node may
  // still have it.
  // `written_times` applies to the added rules, and is what list_written_times returned before a restart.
  void set_rules(const RuleSet& rules, const WrittenTimes& written_times = {});
  WrittenTimes list_written_times() const;
  Task<RuleListing> list_rules(std::string tenant);
  std::string get_node_name(NodeId node) const;
  RulerStatistics get_statistics() const;

 private:
  using NodeReply = std::pair<NodeId, Result<RuleListRequest::Reply>>;

  Task<> retire_runner(std::shared_ptr<RuleRunner> runner);
  Task<Result<RuleStateRequest::Reply>> serve_state(NodeId sender, RuleStateRequest request);
  Task<Result<RuleListRequest::Reply>> serve_list(NodeId sender, RuleListRequest request);
  Task<NodeReply> request_list(NodeId node, std::string tenant);

  Network& network_;
  RulePeers::MapSource get_map_;
  RulePeers peers_;
  RuleDestinations destinations_;
  RunnerEnvironment environment_;
  std::vector<RuleFileError> file_errors_;
  std::map<std::string, TenantEvaluation> tenants_;
  // A request for its state keeps a removed runner alive.
  std::map<uint64_t, std::shared_ptr<RuleRunner>> runners_;
  // Those of removed recording rules, until their series have staleness markers.
  std::map<uint64_t, std::shared_ptr<RuleRunner>> retired_runners_;
  TaskScope retirements_;
};

}  // namespace wintrail
