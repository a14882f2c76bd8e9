#include "server/status_problems.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <map>
#include <set>
#include <span>

#include "server/status_fields.h"

namespace wintrail {
namespace {

namespace json = boost::json;

using namespace status_fields;

constexpr size_t kMaxListedNames = 8;

// Groups shards or nodes by their finding, so that one cause takes one line. Findings keep the order of their addition.
class Findings {
 public:
  void add_finding(const std::string& finding, std::string subject = {}) {
    const auto [entry, is_new] = indexes_.emplace(finding, groups_.size());
    if (is_new) groups_.push_back({finding});
    if (!subject.empty()) groups_[entry->second].subjects.push_back(std::move(subject));
  }

  std::vector<std::string> format_lines() const {
    std::vector<std::string> lines;
    for (const auto& [finding, subjects] : groups_) {
      std::string& line = lines.emplace_back(finding);
      const size_t listed_count = std::min(subjects.size(), kMaxListedNames);
      if (listed_count > 0) line += fmt::format(": {}", fmt::join(std::span(subjects).first(listed_count), ", "));
      if (listed_count < subjects.size()) line += fmt::format(" and {} more", subjects.size() - listed_count);
    }
    return lines;
  }

 private:
  struct Group {
    std::string finding;
    std::vector<std::string> subjects;
  };

  std::vector<Group> groups_;
  std::map<std::string, size_t> indexes_;
};

std::string get_shard_name(const json::value& shard) { return fmt::to_string(get_count(shard, "shard")); }

void find_store_problems(const json::value& status, Findings& findings) {
  if (!get_flag(status, "store_quorum")) {
    findings.add_finding(
        fmt::format("The coordination store has no quorum{}",
                    get_flag(status, "store_needs_restore") ? "" : "; start the stopped coordinators"));
  }
  if (get_flag(status, "store_needs_restore")) {
    findings.add_finding("The coordination store lost data; run `wintrail admin restore-log`");
  }
  for (const json::value& alarm : get_array(status, "store_alarms")) {
    findings.add_finding("The coordination store refuses writes because of an etcd alarm", alarm.as_string().c_str());
  }
  if (const std::string refusal = get_text(status, "store_write_error"); !refusal.empty()) {
    findings.add_finding("The coordination store refused a write", refusal);
  }
  for (const json::value& coordinator : get_array(status, "coordinators")) {
    const std::string state = get_text(coordinator, "state");
    const std::string name = get_text(coordinator, "name");
    if (state == "unreachable") findings.add_finding("Unreachable coordinators", name);
    if (state == "leaderless") findings.add_finding("Coordinators that are not part of a quorum", name);
    if (state == "learner") findings.add_finding("Coordinators that are catching up", name);
  }
}

void find_node_problems(const json::value& status, const json::value& node, Findings& findings) {
  const std::string name = get_text(node, "name");
  if (!get_flag(node, "reachable")) return findings.add_finding("Unreachable nodes", name);
  if (get_flag(node, "shutting_down")) findings.add_finding("Nodes that are shutting down", name);
  if (get_flag(status, "store_quorum") && !get_flag(node, "store_quorum")) {
    findings.add_finding("Nodes that cannot reach the store", name);
  }
  if (const std::string disk = get_text(node, "disk"); disk == "disk_full") {
    findings.add_finding("Nodes whose disk is full", name);
  } else if (disk == "disk_failure") {
    findings.add_finding(fmt::format("The disk of {} fails", name), get_text(node, "disk_problem"));
  } else if (disk == "disk_slow") {
    findings.add_finding(fmt::format("The disk of {} is slow", name), get_text(node, "disk_problem"));
  }
  if (get_count(node, "quarantined_blocks") > 0) {
    findings.add_finding("Nodes with quarantined lines; insert them with `wintrail admin recover-quarantine`", name);
  }
  for (const json::value& report : get_array(node, "unrepeated_deletions")) {
    findings.add_finding(fmt::format("Deletions to repeat, as {} reports", name), report.as_string().c_str());
  }
  if (const std::string problem = get_text(node, "token_problem"); !problem.empty()) {
    findings.add_finding(fmt::format("{} still accepts its previous tokens, because their reload failed", name),
                         problem);
  }
  if (const std::string problem = get_text(node, "branch_problem"); !problem.empty()) {
    findings.add_finding(fmt::format("Keep the disk of {}", name), problem);
  }
  for (const json::value& peer : get_array(node, "unreachable_peers")) {
    findings.add_finding(fmt::format("Nodes that cannot reach {}", peer.as_string().c_str()), name);
  }
}

void find_shard_outages(const json::value& shard, Findings& findings) {
  if (!get_flag(shard, "accepts_inserts")) {
    const std::string code = get_text(shard, "insert_error");
    findings.add_finding(fmt::format("Inserts are refused for shards{}", code.empty() ? "" : " (" + code + ")"),
                         get_shard_name(shard));
  }
  if (!get_flag(shard, "serves_queries")) findings.add_finding("Queries fail for shards", get_shard_name(shard));
  // No administrative command can stand in for them, because either may hold the only copy of the newest lines.
  std::vector<std::string> names;
  for (const json::value& node : get_array(shard, "missing_voters")) names.emplace_back(node.as_string());
  if (names.empty()) return;
  findings.add_finding(fmt::format("Start {} of {} with the old disk (`systemctl start wintrail-node@{}`) for shards",
                                   names.size() == 2 ? "one" : "two", fmt::join(names, ", "),
                                   std::string(absl::StripPrefix(names.front(), "node-"))),
                       get_shard_name(shard));
}

// The replicas share their objects, so they usually report the same problem.
void find_tier_problems(const json::value& shard, Findings& findings) {
  std::map<std::string, std::set<std::string>> nodes_by_problem;
  for (const json::value& replica : get_array(shard, "replicas")) {
    if (const std::string text = get_text(replica, "tier_problem"); !text.empty())
      nodes_by_problem[text].insert(get_text(replica, "node"));
  }
  for (const auto& [text, nodes] : nodes_by_problem) {
    findings.add_finding(
        fmt::format("{} report{} \"{}\" for shards", fmt::join(nodes, ", "), nodes.size() == 1 ? "s" : "", text),
        get_shard_name(shard));
  }
}

void find_replica_problems(const json::value& status, const json::value& shard, Findings& findings) {
  const std::string name = get_shard_name(shard);
  if (const std::string absent = get_text(shard, "absent"); !absent.empty()) {
    findings.add_finding(fmt::format("Temporary replicas stand in for {} in shards", absent), name);
  } else if (!get_array(shard, "retiring").empty()) {
    findings.add_finding("A replica is moving for shards", name);
  }
  find_tier_problems(shard, findings);
  for (const json::value& replica : get_array(shard, "replicas")) {
    const std::string node = get_text(replica, "node");
    const std::string problem = get_text(replica, "problem");
    if (get_text(replica, "state") == "lost" && !get_flag(replica, "temporary"))
      findings.add_finding(node + " is rebuilding shards", name);
    if (get_flag(replica, "catching_up")) findings.add_finding(node + " is catching up on shards", name);
    // Every replica reports a lost quorum, which has a finding of its own.
    if (!get_flag(status, "store_quorum") && problem.ends_with("store has no quorum")) continue;
    if (!problem.empty()) findings.add_finding(fmt::format("{} reports \"{}\" for shards", node, problem), name);
  }
}

// Without these, a drain or a rebalance that cannot go on would look finished.
void find_waiting_moves(const json::value& status, Findings& findings) {
  const json::array& shards = get_array(status, "shards");
  const auto is_moving = [](const json::value& shard) { return !get_array(shard, "retiring").empty(); };
  if (std::ranges::any_of(shards, is_moving)) return;
  constexpr std::string_view kCondition =
      "a move needs its target and the shard's other two replicas to be up and complete";
  if (get_flag(status, "rebalancing")) findings.add_finding(fmt::format("A rebalance is waiting; {}", kCondition));
  for (const json::value& node : get_array(status, "nodes")) {
    const std::string name = get_text(node, "name");
    const auto has_replica = [&](const json::value& shard) {
      return std::ranges::count(get_array(shard, "placement"), json::value(name)) > 0;
    };
    if (get_text(node, "state") == "draining" && std::ranges::any_of(shards, has_replica))
      findings.add_finding(fmt::format("Draining nodes are waiting; {}", kCondition), name);
  }
}

void find_setting_problems(const json::value& status, Findings& findings) {
  if (const size_t count = get_array(status, "shards").size(); get_count(status, "routed_shards") < count) {
    findings.add_finding(
        fmt::format("New shards get no lines until `wintrail admin add-shards --total {}` has succeeded", count));
  }
  if (get_flag(status, "merges_paused")) findings.add_finding("Merges are paused; run `wintrail admin merges resume`");
  for (const json::value& node : get_array(status, "format_version_held_by")) {
    findings.add_finding(fmt::format("The format version stays at {} until these nodes run this release or are removed",
                                     get_count(status, "format_version")),
                         node.as_string().c_str());
  }
  if (get_flag(status, "expiry_suspended")) {
    findings.add_finding(
        "No lines expire, because a give-up may have lost a longer retention, or a restored backup has lines past a "
        "tenant's; confirm the retention with `wintrail admin set-retention`");
  }
  if (is_null(status, "retention_seconds")) {
    findings.add_finding("The cluster has no retention until all nodes are up and run this release");
  }
}

}  // namespace

std::vector<std::string> list_problems(const json::value& status) {
  Findings findings;
  find_store_problems(status, findings);
  for (const json::value& node : get_array(status, "nodes")) find_node_problems(status, node, findings);
  for (const json::value& shard : get_array(status, "shards")) find_shard_outages(shard, findings);
  if (const auto count = get_count(status, "recent_insert_failure_count"); count > 0)
    findings.add_finding("Inserts that have just failed at this node", fmt::to_string(count));
  find_setting_problems(status, findings);
  find_waiting_moves(status, findings);
  for (const json::value& shard : get_array(status, "shards")) find_replica_problems(status, shard, findings);
  return findings.format_lines();
}

}  // namespace wintrail
