#include "unit/rules/simulated_rulers.h"

#include <snappy.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <boost/json.hpp>
#include <protozero/pbf_reader.hpp>

#include "common/timestamp.h"
#include "query/series_key.h"
#include "query/shard/shard_server.h"
#include "rules/rule_file.h"

namespace wintrail {

void ModelAlertmanager::put_alerts(const std::string& body, int64_t now_ns) {
  const boost::json::value list = boost::json::parse(body);
  for (const boost::json::value& object : list.as_array()) {
    StoredAlert alert{parse_rfc3339(object.at("startsAt").as_string()).value(),
                      parse_rfc3339(object.at("endsAt").as_string()).value()};
    WINTRAIL_CHECK(alert.start_ns <= alert.end_ns, "Alertmanager refuses an alert that ends before it starts");
    const auto labels = boost::json::value_to<LabelSet>(object.at("labels"));
    if (on_alert) on_alert(labels, alert);
    StoredAlert& stored = alerts[labels];
    const auto is_within_stored = [&](int64_t time_ns) { return time_ns > stored.start_ns && time_ns < stored.end_ns; };
    if (is_within_stored(alert.start_ns) || is_within_stored(alert.end_ns)) {
      alert.start_ns = std::min(alert.start_ns, stored.start_ns);
      if (alert.end_ns > now_ns || stored.end_ns <= now_ns) alert.end_ns = std::max(alert.end_ns, stored.end_ns);
    }
    stored = alert;
  }
}

bool ModelAlertmanager::is_firing(const LabelSet& labels, int64_t now_ns) const {
  const auto alert = alerts.find(labels);
  return alert != alerts.end() && alert->second.end_ns > now_ns;
}

std::string ModelAlertmanager::list_alerts(int64_t now_ns) const {
  boost::json::array list;
  for (const auto& [labels, alert] : alerts) {
    if (alert.end_ns <= now_ns) continue;
    std::string end_time;
    append_rfc3339(end_time, alert.end_ns);
    list.push_back(boost::json::object{{"labels", boost::json::value_from(labels)}, {"endsAt", end_time}});
  }
  return boost::json::serialize(list);
}

std::string ModelAlertmanager::format_status() const {
  std::string start_time;
  append_rfc3339(start_time, start_ns);
  return boost::json::serialize(boost::json::object{{"uptime", start_time}});
}

void ModelAlertmanager::restart_process(int64_t now_ns) {
  alerts.clear();
  start_ns = now_ns;
}

class SimulatedRulers::Client final : public HttpClient {
 public:
  Client(SimulatedRulers& rulers, size_t index) : rulers_(rulers), index_(index) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    Runtime& runtime = *rulers_.nodes_[index_].runtime;
    const TimePoint deadline = runtime.get_time() + timeout;
    const bool is_write = base_url == "http://prometheus";
    const bool is_listing = request.method == "GET";
    if (!is_write && !is_listing && rulers_.on_alerts_connecting) rulers_.on_alerts_connecting(index_, request.body);
    co_await sleep_for(runtime, rulers_.random_.draw_duration(100us, 20ms));
    if (rulers_.checks_deadline_before_sending && runtime.get_time() >= deadline)
      co_return Error{ErrorCode::kUnreachable, "timed out"};
    HttpResponse response;
    if (is_write) {
      response.status = rulers_.write_samples(request.body);
    } else if (ModelAlertmanager& alertmanager = rulers_.alertmanagers[base_url.back() - '0'];
               !alertmanager.is_frozen) {
      response.status = is_listing && !alertmanager.lists_alerts ? 405 : alertmanager.status;
      if (response.status == 200 && is_listing) {
        response.body = request.path == "/api/v2/status" ? alertmanager.format_status()
                                                         : alertmanager.list_alerts(rulers_.get_time_ns());
      }
      if (response.status == 200 && !is_listing) alertmanager.put_alerts(request.body, rulers_.get_time_ns());
    } else {
      co_await sleep_until(runtime, deadline);
      co_return Error{ErrorCode::kTimeout, "no response"};
    }
    co_await sleep_for(runtime, rulers_.random_.draw_duration(100us, 20ms));
    co_return response;
  }

 private:
  SimulatedRulers& rulers_;
  size_t index_;
};

SimulatedRulers::SimulatedRulers(uint64_t seed, size_t node_count, size_t nodes_per_machine)
    : clock(seed), network(clock, seed), query_faults(node_count), random_(seed), nodes_(node_count) {
  spdlog::set_level(spdlog::level::err);
  map->format_version = kClusterFormatVersion;
  for (size_t index = 0; index < node_count; ++index) {
    map->nodes.push_back({.name = fmt::format("node-{}", index), .machine = std::to_string(index / nodes_per_machine)});
  }
}

SimulatedRulers::~SimulatedRulers() {
  for (size_t index = 0; index < nodes_.size(); ++index) kill_node(index);
}

void SimulatedRulers::set_rules(size_t index, const std::string& yaml) {
  Node& node = nodes_[index];
  node.rules = {parse_rule_file("", "rules.yaml", yaml)};
  if (node.ruler) node.ruler->set_rules(node.rules);
}

void SimulatedRulers::start_node(size_t index) {
  const NodeId id(index);
  Node& node = nodes_[index];
  node.runtime = std::make_unique<NodeRuntime>(clock, random_.draw_bits());
  node.runtime->set_wall_clock_offset(node.clock_offset);
  network.set_silent(id, false);
  node.network = network.attach_node(id, *node.runtime);
  node.client = std::make_unique<Client>(*this, index);
  std::vector<std::string> alertmanager_urls = {"http://alertmanager0", "http://alertmanager1"};
  if (nodes_without_alertmanager.contains(index)) alertmanager_urls.clear();
  node.ruler = std::make_unique<Ruler>(
      id, *node.runtime, *node.network, [this] { return map; }, *node.client,
      std::bind_front(&SimulatedRulers::run_query, this, index),
      RulerOptions{.alertmanager_urls = alertmanager_urls,
                   .remote_write_url = "http://prometheus/write",
                   .node_url = "http://" + map->nodes[index].name});
  node.ruler->set_rules(node.rules, node.written_times);
}

void SimulatedRulers::start_all_nodes(const std::string& yaml) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    set_rules(index, yaml);
    start_node(index);
  }
}

void SimulatedRulers::kill_node(size_t index) {
  Node& node = nodes_[index];
  if (!node.ruler) return;
  node.runtime->halt_process();
  node.written_times = node.ruler->list_written_times();
  // The file is saved only now and then.
  for (auto& [key, time_ns] : node.written_times) time_ns -= 10s / 1ns;
  network.stop_serving(NodeId(index));
  node.ruler.reset();
  node.network.reset();
  node.runtime.reset();
}

void SimulatedRulers::freeze_node(size_t index) {
  nodes_[index].runtime->halt_process();
  network.set_silent(NodeId(index), true);
}

void SimulatedRulers::resume_node(size_t index) {
  network.set_silent(NodeId(index), false);
  nodes_[index].runtime->resume_process();
}

void SimulatedRulers::set_clock_offset(size_t index, Duration offset) {
  nodes_[index].clock_offset = offset;
  if (nodes_[index].runtime) nodes_[index].runtime->set_wall_clock_offset(offset);
}

void SimulatedRulers::isolate_node(size_t index, bool drops_sent, bool drops_received) {
  nodes_[index].drops_sent = drops_sent;
  nodes_[index].drops_received = drops_received;
  update_links();
}

void SimulatedRulers::reconnect_node(size_t index) { isolate_node(index, false, false); }

void SimulatedRulers::update_links() {
  network.unblock_links();
  for (size_t sender = 0; sender < nodes_.size(); ++sender) {
    for (size_t receiver = 0; receiver < nodes_.size(); ++receiver) {
      if (sender != receiver && (nodes_[sender].drops_sent || nodes_[receiver].drops_received)) {
        network.block_link(NodeId(sender), NodeId(receiver));
      }
    }
  }
}

Task<Result<MetricResult>> SimulatedRulers::run_query(size_t index, MetricRequest request, ReadOptions options) {
  WINTRAIL_CHECK(!options.allows_partial && !options.allows_stale, "a rule accepts an incomplete answer");
  queries.push_back(request);
  Runtime& runtime = *nodes_[index].runtime;
  // The cluster time is off by up to half of a round trip, which costs a real window no line.
  const int64_t start_ns = get_time_ns() + (1ms / 1ns);
  const QueryOptions limits;
  const TimePoint deadline = runtime.get_time() + limits.timeout;
  co_await sleep_for(runtime, request.query == slow_query ? 30s : query_time + random_.draw_duration(1ms, 100ms));
  while (query_faults[index] == QueryFault::kTimesOut && runtime.get_time() <= deadline)
    co_await sleep_for(runtime, 100ms);
  // Also after a freeze.
  if (runtime.get_time() > deadline) co_return make_time_limit_error(limits);
  while (query_faults[index] == QueryFault::kHangs) co_await sleep_for(runtime, 100ms);
  if (query_faults[index] == QueryFault::kFails || nodes_[index].drops_sent || nodes_[index].drops_received)
    co_return Error{ErrorCode::kNotEnoughReplicas, "shard 1 is unavailable"};
  std::map<std::string, std::vector<Sample>> samples_by_key;
  uint32_t point_index = 0;
  for (int64_t time_ns = request.start_ns; time_ns <= std::min(request.end_ns, start_ns);
       time_ns += request.step.count(), ++point_index) {
    const Result<InstantVector> vector = get_result(request.query, time_ns);
    if (!vector && delays_time_limit_errors && vector.get_error().code == ErrorCode::kLimitExceeded)
      co_await sleep_until(runtime, deadline);
    if (!vector) co_return vector.get_error();
    for (const auto& [labels, value] : *vector) {
      std::string key;
      for (const auto& [name, text] : labels) append_key_label(key, name, text);
      samples_by_key[key].push_back({point_index, value});
    }
  }
  MetricResult result;
  for (auto& [key, points] : samples_by_key) result.series.push_back({key, std::move(points)});
  co_return result;
}

// Like Prometheus, it refuses the whole request for one sample that is out of order.
int SimulatedRulers::write_samples(const std::string& body) {
  if (is_remote_write_down) return 503;
  std::string message;
  WINTRAIL_CHECK(snappy::Uncompress(body.data(), body.size(), &message), "the body is not Snappy");
  std::vector<std::tuple<LabelSet, int64_t, double>> written;
  for (protozero::pbf_reader request(message); request.next(1);) {
    auto& [labels, time_ms, value] = written.emplace_back();
    for (protozero::pbf_reader series = request.get_message(); series.next();) {
      const bool is_label = series.tag() == 1;
      protozero::pbf_reader fields = series.get_message();
      fields.next(1);
      if (is_label) {
        std::string& text = labels[fields.get_string()];
        if (fields.next(2)) text = fields.get_string();
      } else {
        value = fields.get_double();
        if (fields.next(2)) time_ms = fields.get_int64();
      }
    }
    const std::map<int64_t, double>& stored = samples[labels];
    if (stored.empty() || stored.rbegin()->first < time_ms) continue;
    if (stored.rbegin()->first > time_ms ||
        std::bit_cast<uint64_t>(stored.rbegin()->second) != std::bit_cast<uint64_t>(value))
      return 400;
  }
  for (const auto& [labels, time_ms, value] : written) samples[labels][time_ms] = value;
  return 204;
}

}  // namespace wintrail
