#include "rules/ruler.h"

#include "common/utf8.h"
#include "http/url.h"
#include "rules/rule_file.h"

namespace wintrail {
namespace {

RuleContext make_rule_context(const RulerOptions& options) {
  RuleContext context{.external_url = options.external_url.empty() ? options.node_url : options.external_url};
  while (context.external_url.ends_with('/')) context.external_url.pop_back();
  if (!options.external_url.empty()) context.external_url_for_labels = context.external_url;
  for (const std::string& text : options.external_labels) {
    const size_t separator = text.find('=');
    const std::string name = text.substr(0, separator);
    if (separator >= text.size() - 1 || !is_valid_label_name(name) || !is_valid_utf8(text)) {
      throw_failure(ErrorCode::kBadRequest, "--external-labels: expected NAME=VALUE, found \"{}\"", text);
    }
    context.external_labels[name] = text.substr(separator + 1);
  }
  return context;
}

void merge_report(RuleListing::Entry& entry, NodeId node, RuleReport report) {
  const bool is_first = entry.holders.empty();
  entry.holders.push_back(node);
  if (is_first) {
    entry.report = std::move(report);
    return;
  }
  entry.has_several_versions |= report.version != entry.report.version;
  if (get_progress(report.state) > get_progress(entry.report.state)) entry.report.state = std::move(report.state);
  if (report.version == entry.report.state.rule_version) {
    entry.report.version = report.version;
    entry.report.definition = std::move(report.definition);
  }
}

// Edits change the key of a rule that has siblings. Pairs each added rule with the removed one that it continues: the
// one with the same query, or else the one in the same position if as many were removed as added. Returns the removed
// rules' keys by those of the added ones.
std::map<uint64_t, uint64_t> match_siblings(const std::vector<const Rule*>& removed_rules,
                                            const std::vector<const Rule*>& added_rules) {
  std::map<uint64_t, std::multimap<std::string_view, const Rule*>> removed_by_name;
  for (const Rule* rule : removed_rules) removed_by_name[rule->name_key].emplace(rule->definition.query, rule);
  std::map<uint64_t, uint64_t> former_keys;
  std::map<uint64_t, std::vector<const Rule*>> unmatched_by_name;
  for (const Rule* rule : added_rules) {
    if (const auto match = removed_by_name[rule->name_key].extract(rule->definition.query)) {
      former_keys[rule->key] = match.mapped()->key;
    } else {
      unmatched_by_name[rule->name_key].push_back(rule);
    }
  }
  for (const auto& [name_key, unmatched] : unmatched_by_name) {
    std::map<uint32_t, uint64_t> keys_by_index;
    for (const auto& [query, rule] : removed_by_name[name_key]) keys_by_index[rule->definition.index] = rule->key;
    if (keys_by_index.size() != unmatched.size()) continue;
    auto rule = unmatched.begin();
    for (const auto& [index, key] : keys_by_index) former_keys[(*rule++)->key] = key;
  }
  return former_keys;
}

// Equal for recording rules that write the same series, in whichever group.
std::string encode_series_identity(const Rule& rule) {
  const RuleDefinition& definition = rule.definition;
  return encode_value(std::vector{definition.group.tenant, definition.name, definition.query}) +
         encode_value(rule.labels);
}

}  // namespace

void check_ruler_options(const RulerOptions& options) {
  const auto check_url = [](std::string_view flag, const std::string& url) {
    const Status status = capture_failure([&] { parse_destination_url(url); });
    if (!status) throw_failure(ErrorCode::kBadRequest, "{}: {}", flag, status.get_error().message);
  };
  for (const std::string& url : options.alertmanager_urls) check_url("--alertmanager-url", url);
  if (!options.remote_write_url.empty()) check_url("--remote-write-url", options.remote_write_url);
  if (!options.external_url.empty()) parse_base_url(options.external_url);
  make_rule_context(options);
}

Ruler::Ruler(NodeId node, Runtime& runtime, Network& network, RulePeers::MapSource get_map, HttpClient& client,
             RuleQueryFunction run_query, const RulerOptions& options)
    : network_(network),
      get_map_(std::move(get_map)),
      peers_(node, runtime, network, get_map_),
      destinations_(runtime, client, options.alertmanager_urls, options.remote_write_url),
      environment_{node,
                   runtime,
                   peers_,
                   destinations_,
                   std::move(run_query),
                   std::make_shared<const RuleContext>(make_rule_context(options))} {
  serve_requests<RuleStateRequest>(network, std::bind_front(&Ruler::serve_state, this));
  serve_requests<RuleListRequest>(network, std::bind_front(&Ruler::serve_list, this));
}

void Ruler::set_rules(const RuleSet& rules, const WrittenTimes& written_times) {
  file_errors_ = rules.errors;
  std::vector<uint64_t> keys;
  keys.reserve(rules.rules.size());
  for (const RulePointer& rule : rules.rules) keys.push_back(rule->key);
  peers_.set_rule_keys(std::move(keys));
  std::map<uint64_t, std::shared_ptr<RuleRunner>> previous_runners = std::exchange(runners_, {});
  std::vector<const Rule*> added_rules;
  std::set<std::string> series_identities;
  for (const RulePointer& rule : rules.rules) {
    if (rule->definition.is_recording) series_identities.insert(encode_series_identity(*rule));
    if (auto previous = previous_runners.extract(rule->key)) {
      previous.mapped()->set_rule(rule);
      runners_.insert(std::move(previous));
    } else {
      added_rules.push_back(rule.get());
    }
  }
  std::vector<const Rule*> removed_rules;
  for (const auto& [key, runner] : previous_runners) {
    runner->stop_evaluating();
    removed_rules.push_back(&runner->get_rule());
  }
  const std::map<uint64_t, uint64_t> former_keys = match_siblings(removed_rules, added_rules);
  for (const RulePointer& rule : rules.rules) {
    if (runners_.contains(rule->key)) continue;
    std::shared_ptr<RuleRunner> predecessor;
    if (const auto former_key = former_keys.find(rule->key); former_key != former_keys.end()) {
      predecessor = previous_runners.extract(former_key->second).mapped();
    }
    TenantEvaluation& tenant = tenants_.try_emplace(rule->definition.group.tenant, environment_.runtime).first->second;
    const auto runner = std::make_shared<RuleRunner>(environment_, tenant, rule, predecessor.get());
    if (const auto time = written_times.find(rule->key); time != written_times.end())
      runner->set_written_time(time->second);
    runners_.emplace(rule->key, runner);
  }
  for (const auto& [key, runner] : previous_runners) {
    if (runner->get_state().recorded_series.empty() || !destinations_.has_remote_write()) continue;
    if (!series_identities.contains(encode_series_identity(runner->get_rule()))) {
      retirements_.spawn_task(retire_runner(runner));
    }
  }
}

WrittenTimes Ruler::list_written_times() const {
  WrittenTimes times;
  for (const auto& [key, runner] : runners_) {
    if (runner->get_rule().definition.is_recording && runner->get_written_time_ns() > 0)
      times[key] = runner->get_written_time_ns();
  }
  return times;
}

Task<> Ruler::retire_runner(std::shared_ptr<RuleRunner> runner) {
  const uint64_t key = runner->get_rule().key;
  retired_runners_[key] = runner;
  co_await runner->end_recorded_series([this, key] { return runners_.contains(key); });
  if (const auto entry = retired_runners_.find(key); entry != retired_runners_.end() && entry->second == runner) {
    retired_runners_.erase(entry);
  }
}

Task<Result<RuleStateRequest::Reply>> Ruler::serve_state(NodeId sender, RuleStateRequest request) {
  peers_.report_request(sender);
  const bool lacks_rule = !runners_.contains(request.rule_key);
  const auto& runners = lacks_rule ? retired_runners_ : runners_;
  RuleStateRequest::Reply reply{.start_ns = 0};
  if (const auto entry = runners.find(request.rule_key); entry != runners.end()) {
    const std::shared_ptr<RuleRunner> runner = entry->second;
    reply = co_await runner->serve_state(request);
  }
  reply.lacks_rule = lacks_rule;
  co_return reply;
}

Task<Result<RuleListRequest::Reply>> Ruler::serve_list(NodeId /*sender*/, RuleListRequest request) {
  RuleListRequest::Reply reply;
  for (const auto& [key, runner] : runners_) {
    const Rule& rule = runner->get_rule();
    if (rule.definition.group.tenant != request.tenant) continue;
    if (std::ranges::count(peers_.select_holders(key), environment_.node) == 0) continue;
    RuleState& state = reply.rules.emplace_back(key, rule.version, rule.definition, runner->get_state()).state;
    state.resolved_alerts.clear();
    state.recorded_series.clear();
  }
  std::ranges::copy_if(file_errors_, std::back_inserter(reply.file_errors),
                       [&](const RuleFileError& error) { return error.tenant == request.tenant; });
  co_return reply;
}

Task<Ruler::NodeReply> Ruler::request_list(NodeId node, std::string tenant) {
  const RuleListRequest request{std::move(tenant)};
  if (node == environment_.node) co_return NodeReply{node, co_await serve_list(node, request)};
  co_return NodeReply{node, co_await call_node(network_, node, request, {.timeout = 5s, .is_bulk = true})};
}

Task<RuleListing> Ruler::list_rules(std::string tenant) {
  TaskGroup<NodeReply> calls(environment_.runtime);
  calls.spawn_task(request_list(environment_.node, tenant));
  for (const NodeId node : peers_.list_members()) calls.spawn_task(request_list(node, tenant));
  RuleListing listing;
  std::map<uint64_t, RuleListing::Entry> entries;
  while (std::optional<NodeReply> result = co_await calls.wait_for_result()) {
    auto& [node, reply] = *result;
    if (!reply) {
      listing.warnings.push_back(
          fmt::format("{} did not answer, so rules that only it has are missing", get_node_name(node)));
      continue;
    }
    for (const RuleFileError& error : reply->file_errors) {
      listing.warnings.push_back(fmt::format("{} refused {}", get_node_name(node), error.message));
    }
    for (RuleReport& report : reply->rules) {
      RuleListing::Entry& entry = entries[report.key];
      merge_report(entry, node, std::move(report));
    }
  }
  for (auto& [key, entry] : entries) {
    std::ranges::sort(entry.holders);
    listing.entries.push_back(std::move(entry));
  }
  std::ranges::sort(listing.entries, {}, [](const RuleListing::Entry& entry) {
    const RuleDefinition& definition = entry.report.definition;
    return std::tie(definition.group.file, definition.group.name, definition.index, entry.report.key);
  });
  std::ranges::sort(listing.warnings);
  co_return listing;
}

std::string Ruler::get_node_name(NodeId node) const {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  return node.value < map->nodes.size() ? map->nodes[node.value].name : fmt::format("node {}", node);
}

RulerStatistics Ruler::get_statistics() const {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  RulerStatistics statistics{.destinations = destinations_.get_statistics()};
  statistics.tenants.try_emplace("");
  for (const auto& [name, tenant] : tenants_) statistics.tenants[name].counters = tenant.counters;
  for (const RuleFileError& error : file_errors_) ++statistics.tenants[error.tenant].file_error_count;
  for (const auto& [key, runner] : runners_) {
    TenantRuleStatistics& tenant = statistics.tenants[runner->get_rule().definition.group.tenant];
    ++tenant.loaded_rule_count;
    if (!runner->is_holder()) continue;
    const std::vector<NodeId> holders = peers_.select_holders(key);
    if (holders.front() != environment_.node) continue;
    const auto is_local = [&](NodeId node) {
      return node.value < map->nodes.size() &&
             map->nodes[node.value].machine == map->nodes[environment_.node.value].machine;
    };
    const RuleState& state = runner->get_state();
    ++tenant.assigned_rule_count;
    tenant.unhealthy_rule_count += state.get_error().empty() ? 0 : 1;
    tenant.single_machine_rule_count += std::ranges::all_of(holders, is_local) ? 1 : 0;
    for (const auto& [labels, alert] : state.active_alerts)
      ++(alert.fired_ns ? tenant.firing_alert_count : tenant.pending_alert_count);
  }
  return statistics;
}

}  // namespace wintrail
