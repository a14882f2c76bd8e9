#include "server/admin_endpoints.h"

#include <absl/strings/numbers.h>

#include <spdlog/spdlog.h>

#include "coordination/placement.h"
#include "coordination/routing.h"
#include "coordination/store_recovery.h"
#include "recovery/map_restore.h"
#include "recovery/restore_log.h"
#include "replica/map_exchange.h"
#include "replica/routing/routing_admin.h"
#include "server/admin_precondition.h"
#include "server/parameters.h"
#include "server/responses.h"
#include "server/retention_endpoint.h"
#include "server/tiering_endpoint.h"

namespace wintrail {
namespace {

namespace json = boost::json;

using MapEdit = std::function<void(ClusterMap&, const HttpRequest&)>;

NodeId find_node_parameter(const ClusterMap& map, const HttpRequest& request, std::string_view parameter) {
  const std::optional<std::string_view> name = request.find_parameter(parameter);
  if (!name) throw_failure(ErrorCode::kBadRequest, "missing parameter \"{}\": the name of a node", parameter);
  return find_node(map, *name);
}

MapEdit make_node_edit(void (*edit_node)(ClusterMap&, NodeId)) {
  return [edit_node](ClusterMap& map, const HttpRequest& request) {
    edit_node(map, find_node_parameter(map, request, "node"));
  };
}

// A repetition of a request that was applied changes nothing, and succeeds. Returns the node that the request is about,
// unless it is such a repetition.
std::optional<NodeId> apply_edit(const MapEdit& edit, const HttpRequest& request, const NodeCommandIds& command_ids,
                                 ClusterMap& map) {
  const std::optional<AdminPrecondition> precondition = find_precondition(map, request);
  const ClusterMap old_map = map;
  edit(map, request);
  std::optional<NodeId> subject;
  for (const auto& [parameter, name] : request.parameters) {
    if ((parameter != "node" && parameter != "old" && parameter != "new") || is_node_removed(old_map, name)) continue;
    const NodeId node = find_node(old_map, name);
    if (parameter != "new") subject = node;
    const Status status = precondition ? check_node_unchanged(*precondition, old_map, command_ids, node) : Ok{};
    if (!status && map.nodes == old_map.nodes) return std::nullopt;
    status.throw_if_error();
  }
  return subject;
}

// restore-log needs the processes and no store. A command on a node needs only the store.
Task<HttpResponse> get_precondition(NodeEnvironment environment, HttpRequest request) {
  const bool is_node_command = get_boolean_parameter(request, "node_command");
  const Result<NodeCommandIds> command_ids = co_await read_command_ids(environment);
  if (is_node_command && !command_ids) throw Failure(command_ids.get_error());
  if (!command_ids || environment.directory.is_store_behind()) co_await collect_cluster_maps(environment);
  ProcessTimes process_times;
  if (!is_node_command) process_times = co_await collect_process_times(environment);
  co_return make_json_response(
      {{"precondition",
        encode_precondition(*environment.directory.get_map(), command_ids ? std::optional(*command_ids) : std::nullopt,
                            std::move(process_times))}});
}

Task<HttpResponse> edit_map(NodeEnvironment environment, MapEdit edit, HttpRequest request) {
  // A node with a new disk has its map from the store, so only its peers can tell that the store was rolled back.
  co_await collect_cluster_maps(environment);
  const NodeCommandIds command_ids = *co_await read_command_ids(environment);
  std::optional<NodeId> subject;
  const auto change = [&](ClusterMap& map) { subject = apply_edit(edit, request, command_ids, map); };
  (co_await environment.directory.update_map(change)).throw_if_error();
  if (subject) {
    const auto command_id = static_cast<uint32_t>(environment.runtime.draw_random());
    (co_await record_command(environment.store, *subject, command_id)).throw_if_error();
  }
  // The exchange gives every reachable node the new map now, instead of at its next poll.
  co_await collect_cluster_maps(environment);
  const ClusterMap& map = *environment.directory.get_map();
  spdlog::info("applied {}; the cluster map is at version {}", request.path, map.version);
  co_return make_json_response(
      {{"map_version", map.version}, {"merges_paused", map.are_merges_paused}, {"rebalancing", map.is_rebalancing}});
}

// A shard's log records a move only with two of the replicas from before it.
void check_moves_can_start(const ClusterMap& map, NodeId old_node, const MovePolicy& policy) {
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardPlacement& placement = map.shards[shard.value];
    ReplicaSet nodes = placement.replicas;
    // A temporary replica that has become permanent votes already.
    if (placement.is_moving() && !placement.absent_replica &&
        policy.current_replicas.contains({placement.incoming_replica, shard}) &&
        contains_node(placement.retiring_replicas, old_node)) {
      continue;
    }
    if (placement.is_moving())
      std::ranges::replace(nodes, placement.incoming_replica, placement.retiring_replicas.front());
    if (!contains_node(nodes, old_node)) continue;
    std::vector<std::string> names;
    for (const NodeId node : nodes) {
      if (policy.unreachable_nodes.contains(node)) names.push_back(map.nodes[node.value].name);
    }
    if (names.size() < 2) continue;
    throw_failure(ErrorCode::kConflict,
                  "the replacement is recorded, but shard {} cannot move while {} do not answer; start one of them",
                  shard, fmt::join(names, " and "));
  }
}

Task<HttpResponse> start_replacement(NodeEnvironment environment, SelfRepair& repair, HttpRequest request) {
  // The new node may have joined since the last poll.
  (co_await environment.directory.refresh_map()).throw_if_error();
  const MovePolicy policy = co_await repair.survey_nodes();
  const auto edit = [&policy](ClusterMap& map, const HttpRequest& parameters) {
    const NodeId old_node = find_node_parameter(map, parameters, "old");
    const NodeId new_node = find_node_parameter(map, parameters, "new");
    const bool is_repetition = map.nodes[old_node.value].successor == new_node;
    replace_node(map, old_node, new_node, policy);
    if (!is_repetition && policy.unwritable_nodes.contains(new_node)) {
      throw_failure(ErrorCode::kConflict, "the disk of {} is full or failing, so it cannot take replicas",
                    map.nodes[new_node.value].name);
    }
    if (is_repetition || !policy.unreachable_nodes.contains(new_node)) return;
    throw_failure(ErrorCode::kUnreachable, "{} does not answer, so it cannot take replicas; start it first",
                  map.nodes[new_node.value].name);
  };
  HttpResponse response = co_await edit_map(environment, edit, request);
  const ClusterMap& map = *environment.directory.get_map();
  check_moves_can_start(map, find_node_parameter(map, request, "old"), policy);
  co_return response;
}

Task<HttpResponse> rebalance_cluster(NodeEnvironment environment, SelfRepair& repair, HttpRequest request) {
  const MovePolicy policy = co_await repair.survey_nodes();
  const auto edit = [&policy](ClusterMap& map, const HttpRequest&) { start_rebalance(map, policy.unreachable_nodes); };
  co_return co_await edit_map(environment, edit, request);
}

std::optional<uint32_t> find_count_parameter(const HttpRequest& request, std::string_view name) {
  const std::optional<std::string_view> text = request.find_parameter(name);
  return text ? std::optional(static_cast<uint32_t>(parse_unsigned(name, *text, kMaxShardCount))) : std::nullopt;
}

Task<HttpResponse> grow_cluster(NodeEnvironment environment, SelfRepair& repair, HttpRequest request) {
  const std::optional<uint32_t> total = find_count_parameter(request, "total");
  if (!total) throw_failure(ErrorCode::kBadRequest, "missing parameter \"total\": the new number of shards");
  const MovePolicy policy = co_await repair.survey_nodes();
  (co_await add_shards(environment, *total, find_count_parameter(request, "shards_per_group"), policy.unwritable_nodes))
      .throw_if_error();
  const ShardRouter router(*environment.directory.get_map());
  co_return make_json_response({{"routed_shards", router.get_shard_count()},
                                {"shards_per_group", router.get_shards_per_group()},
                                {"routing_version", router.get_version().value}});
}

RestoreConsent parse_consent(const ClusterMap& map, const HttpRequest& request) {
  RestoreConsent consent{.allows_data_loss = get_boolean_parameter(request, "allow_data_loss")};
  for (const auto& [parameter, name] : request.parameters) {
    if (parameter == "keep_lineage") {
      GiveUpId id;
      if (name.size() != 16 || !absl::SimpleHexAtoi(name, &id.value))
        throw_failure(ErrorCode::kBadRequest, "keep_lineage must have 16 hexadecimal digits, but is '{}'", name);
      consent.kept_lineages.insert(id);
    }
    if (parameter != "give_up") continue;
    const auto has_name = [&](const NodeRecord& record) { return record.machine == name || record.name == name; };
    if (std::ranges::none_of(map.nodes, has_name)) {
      throw_failure(ErrorCode::kNotFound, "give_up: the cluster has no machine or node named '{}'", name);
    }
    for (NodeId node; node.value < map.nodes.size(); node = node + 1) {
      if (has_name(map.nodes[node.value])) consent.given_up_nodes.insert(node);
    }
  }
  return consent;
}

// Yields kConflict if `consent` may be for an outage that has ended.
Task<Status> check_consent(NodeEnvironment environment, AdminPrecondition precondition, RestoreConsent consent) {
  if (precondition.process_times.empty()) throw_failure(ErrorCode::kBadRequest, "precondition is of another command");
  co_await collect_cluster_maps(environment);
  if (has_completed_restore(*environment.directory.get_map(), precondition.restore_count)) {
    co_return make_error(ErrorCode::kConflict, "a restore has completed");
  }
  co_return co_await check_outage_unchanged(environment, std::move(precondition.process_times), std::move(consent));
}

Task<HttpResponse> restore_store(NodeEnvironment environment, HttpClient& store_client,
                                 std::vector<std::string> store_endpoints, HttpRequest request) {
  RestoreConsent consent = parse_consent(*environment.directory.get_map(), request);
  const std::optional<AdminPrecondition> precondition = find_precondition(*environment.directory.get_map(), request);
  const bool accepts_loss =
      consent.allows_data_loss || !consent.given_up_nodes.empty() || !consent.kept_lineages.empty();
  // A request that a proxy has delayed would otherwise give up the data of a later outage.
  if (!precondition && accepts_loss) {
    throw_failure(ErrorCode::kBadRequest,
                  "give_up, allow_data_loss and keep_lineage need the parameter precondition: pass that of GET "
                  "/api/v1/admin/precondition");
  }
  Status consent_status = Ok{};
  if (accepts_loss) consent_status = co_await check_consent(environment, *precondition, consent);
  // Without the consent, a repetition of the request that ended the outage still succeeds.
  if (!consent_status) consent = {};
  (co_await ensure_store_exists(environment.runtime, store_client, store_endpoints)).throw_if_error();
  const std::vector<ShardRestoreReport> reports = *co_await restore_log(environment, consent);
  json::array shards;
  std::map<std::string, std::vector<ShardId>> shards_by_error;
  for (const ShardRestoreReport& report : reports) {
    if (!report.error.empty()) shards_by_error[report.error].push_back(report.shard);
    shards.push_back(json::object{{"shard", report.shard.value},
                                  {"restored", report.is_restored},
                                  {"epoch", report.epoch.value},
                                  {"position", report.position.value}});
  }
  std::string failures;
  for (const auto& [error, failed_shards] : shards_by_error) {
    failures += fmt::format("; shard {}: {}", fmt::join(failed_shards, ", "), error);
  }
  if (!failures.empty() && !consent_status) {
    throw_failure(ErrorCode::kConflict,
                  "give_up, allow_data_loss and keep_lineage do not apply, because {} since this command began{}",
                  consent_status.get_error().message, failures);
  }
  if (!failures.empty()) throw_failure(ErrorCode::kNotEnoughReplicas, "restore-log is incomplete{}", failures);
  co_return make_json_response(
      {{"epoch", environment.directory.get_map()->epoch.value},
       {"shards", std::move(shards)},
       {"lineage", fmt::format("{:016x}", get_lineage(*environment.directory.get_map()).get_id())},
       {"expiry_suspended", environment.directory.get_map()->is_expiry_suspended},
       {"collection_suspended",
        environment.directory.get_map()->tiering && is_collection_suspended(*environment.directory.get_map())}});
}

}  // namespace

void add_admin_routes(Routes& routes, NodeEnvironment environment, SelfRepair& repair, HttpClient& store_client,
                      std::vector<std::string> store_endpoints) {
  const auto add_route = [&](std::string_view name, HttpHandler handler,
                             std::vector<std::string_view> parameter_names) {
    routes.push_back(make_command_route(name, std::move(handler), std::move(parameter_names)));
  };
  const auto add_edit = [&](std::string_view name, MapEdit edit, std::vector<std::string_view> parameter_names) {
    add_route(name, std::bind_front(edit_map, environment, std::move(edit)), std::move(parameter_names));
  };
  const std::vector<std::string_view> retention_names{"retention", "tenant", "dry_run", "confirm", "precondition"};
  const std::vector<std::string_view> node_names{"node", "precondition"};
  routes.push_back(
      {{"GET"}, "/api/v1/admin/precondition", Right::kAdmin, std::bind_front(get_precondition, environment)});
  add_route("set-retention", std::bind_front(set_retention, environment), retention_names);
  add_route("set-tenant-retention", std::bind_front(set_tenant_retention, environment), retention_names);
  add_route("set-tiering", std::bind_front(set_tiering, environment), {"location", "after", "dry_run", "confirm"});
  add_route("resume-collection", std::bind_front(resume_object_collection, environment),
            {"lineage", "announcements", "dry_run"});
  add_route("add-shards", std::bind_front(grow_cluster, environment, std::ref(repair)), {"total", "shards_per_group"});
  add_edit("merges/pause", [](ClusterMap& map, const HttpRequest&) { map.are_merges_paused = true; }, {"precondition"});
  add_edit("merges/resume", [](ClusterMap& map, const HttpRequest&) { map.are_merges_paused = false; },
           {"precondition"});
  add_route("rebalance", std::bind_front(rebalance_cluster, environment, std::ref(repair)), {"precondition"});
  add_edit("drain", make_node_edit(drain_node), node_names);
  add_edit("undrain", make_node_edit(resume_node), node_names);
  add_edit(
      "remove-node",
      [](ClusterMap& map, const HttpRequest& request) {
        if (!is_node_removed(map, request.find_parameter("node").value_or("")))
          make_node_edit(remove_node)(map, request);
      },
      node_names);
  add_route("replace-node", std::bind_front(start_replacement, environment, std::ref(repair)),
            {"old", "new", "precondition"});
  routes.push_back(make_command_route(
      "restore-log", std::bind_front(restore_store, environment, std::ref(store_client), std::move(store_endpoints)),
      {"give_up", "allow_data_loss", "keep_lineage", "precondition"}, {"give_up", "keep_lineage"}));
}

}  // namespace wintrail
