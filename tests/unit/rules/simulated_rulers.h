// Rulers on the simulator's runtime and network, with models of the query engine, of Alertmanager and of Prometheus.
#pragma once

#include "rules/ruler.h"
#include "support/node_runtime.h"
#include "support/simulated_network.h"

namespace wintrail {

// Stores alerts as Alertmanager's provider/mem does.
struct ModelAlertmanager {
  struct StoredAlert {
    int64_t start_ns = 0;
    int64_t end_ns = 0;
  };

  void put_alerts(const std::string& body, int64_t now_ns);
  bool is_firing(const LabelSet& labels, int64_t now_ns) const;
  // The body of GET /api/v2/alerts.
  std::string list_alerts(int64_t now_ns) const;
  // The body of GET /api/v2/status.
  std::string format_status() const;
  // Loses all alerts. `now_ns` is by its own clock.
  void restart_process(int64_t now_ns);

  std::map<LabelSet, StoredAlert> alerts;
  int64_t start_ns = 0;
  bool is_frozen = false;
  // Any other status than 200 refuses the request.
  int status = 200;
  bool lists_alerts = true;
  // Runs before an alert of a request is stored.
  std::function<void(const LabelSet& labels, const StoredAlert& alert)> on_alert;
};

class SimulatedRulers {
 public:
  enum class QueryFault : uint8_t { kNone, kFails, kHangs, kTimesOut };

  SimulatedRulers(uint64_t seed, size_t node_count, size_t nodes_per_machine = 1);
  ~SimulatedRulers();

  // Applies to a running node at once, and to its later starts.
  void set_rules(size_t index, const std::string& yaml);
  void start_node(size_t index);
  void start_all_nodes(const std::string& yaml);
  void kill_node(size_t index);
  // Of a node that is down.
  void erase_disk(size_t index) { nodes_[index].written_times.clear(); }
  void freeze_node(size_t index);
  void resume_node(size_t index);
  void set_clock_offset(size_t index, Duration offset);
  // Drops what the node sends to other nodes, what it receives from them, or both. Its queries fail meanwhile.
  void isolate_node(size_t index, bool drops_sent = true, bool drops_received = true);
  void reconnect_node(size_t index);

  size_t get_node_count() const { return nodes_.size(); }
  int64_t get_time_ns() const { return clock.get_unix_time_ns(); }
  Ruler& get_ruler(size_t index) { return *nodes_[index].ruler; }
  RuleListing list_rules(size_t index) { return clock.run_task(get_ruler(index).list_rules("")); }
  // Of the first rule, as the node `index` lists it.
  size_t get_evaluator(size_t index = 0) { return list_rules(index).entries.at(0).report.state.evaluator.value; }

  SimulatedRuntime clock;
  SimulatedNetwork network;
  std::shared_ptr<ClusterMap> map = std::make_shared<ClusterMap>();
  // The result of a query at a past time. Lines of the future do not exist yet.
  std::function<Result<InstantVector>(const std::string& query, int64_t time_ns)> get_result;
  std::vector<QueryFault> query_faults;   // For each node.
  std::string slow_query;                 // It takes 30 s.
  bool delays_time_limit_errors = false;  // Those of `get_result` take the whole time limit.
  Duration query_time{};                  // Added to each query.
  std::vector<MetricRequest> queries;
  std::set<size_t> nodes_without_alertmanager;
  std::array<ModelAlertmanager, 2> alertmanagers;
  // By series and timestamp in milliseconds.
  std::map<LabelSet, std::map<int64_t, double>> samples;
  bool is_remote_write_down = false;
  // Runs while a node connects to an Alertmanager.
  std::function<void(size_t index, const std::string& body)> on_alerts_connecting;
  // Without it, a freeze is as if between the last reading of the clock and the system call that sends.
  bool checks_deadline_before_sending = true;

 private:
  class Client;
  struct Node {
    RuleSet rules;
    WrittenTimes written_times;  // On its disk.
    Duration clock_offset{};
    bool drops_sent = false;
    bool drops_received = false;
    std::unique_ptr<NodeRuntime> runtime;
    std::unique_ptr<Network> network;
    std::unique_ptr<HttpClient> client;
    std::unique_ptr<Ruler> ruler;
  };

  Task<Result<MetricResult>> run_query(size_t index, MetricRequest request, ReadOptions options);
  int write_samples(const std::string& body);
  void update_links();

  SeededRandom random_;
  std::vector<Node> nodes_;
};

}  // namespace wintrail
