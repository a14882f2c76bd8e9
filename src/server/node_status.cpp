#include "server/node_status.h"

#include <boost/json/serialize.hpp>

namespace wintrail {
namespace {

constexpr Duration kStatusTimeout = kNodeProbeTimeout + 1s;

}  // namespace

std::string_view get_replica_state_name(ReplicaState state) {
  if (state == ReplicaState::kActive) return "active";
  return state == ReplicaState::kLost ? "lost" : "starting";
}

StatusCollector::StatusCollector(NodeEnvironment environment, ReplicaHost& replicas, StoreInspector& store_inspector,
                                 const RequestOutcomes& insert_outcomes, const RequestOutcomes& query_outcomes,
                                 std::function<NodeStatus()> get_local_status)
    : environment_(environment),
      replicas_(replicas),
      store_inspector_(store_inspector),
      insert_outcomes_(insert_outcomes),
      query_outcomes_(query_outcomes),
      get_local_status_(std::move(get_local_status)),
      round_finished_(environment.runtime) {
  serve_requests<NodeStatusRequest>(environment_.network,
                                    [this](NodeId, NodeStatusRequest) { return answer_request(); });
}

Task<Result<NodeStatus>> StatusCollector::answer_request() const {
  NodeStatus status = get_local_status_();
  status.probe = co_await probe_node(environment_, replicas_, status.replicas);
  status.inserts = insert_outcomes_.list_recent_requests(environment_.runtime.get_time());
  co_return status;
}

Task<std::string> StatusCollector::collect_cluster_status() {
  std::shared_ptr<Round> round = current_round_;
  if (!round) {
    round = current_round_ = std::make_shared<Round>();
    tasks_.spawn_task(run_round(round));
  }
  co_await round_finished_.wait_until(kNoDeadline, [&] { return round->json_text.has_value(); });
  co_return *round->json_text;
}

Task<Ok> StatusCollector::request_node_status(NodeId node, std::shared_ptr<Round> round) {
  Result<NodeStatus> reply =
      co_await call_node(environment_.network, node, NodeStatusRequest{}, {.timeout = kStatusTimeout});
  if (reply) round->report.nodes[node.value] = std::move(*reply);
  co_return Ok{};
}

Task<> StatusCollector::run_round(std::shared_ptr<Round> round) {
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  round->report.nodes.resize(map->nodes.size());
  TaskGroup<Ok> calls(environment_.runtime);
  for (NodeId node; node.value < map->nodes.size(); node = node + 1) {
    if (map->nodes[node.value].state != NodeState::kRemoved) calls.spawn_task(request_node_status(node, round));
  }
  round->report.store = co_await store_inspector_.inspect_store();
  while (!calls.empty()) co_await calls.wait_for_result();
  round->report.own_inserts = insert_outcomes_.list_recent_requests(environment_.runtime.get_time());
  round->report.own_queries = query_outcomes_.list_recent_requests(environment_.runtime.get_time());
  boost::json::object status = describe_cluster(*map, round->report);
  status["served_by"] = map->nodes.at(environment_.node.value).name;
  round->json_text = boost::json::serialize(status) + '\n';
  current_round_.reset();
  round_finished_.notify_all();
}

}  // namespace wintrail
