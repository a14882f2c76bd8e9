#include "server/node_services.h"

#include <algorithm>
#include <set>

#include "query/gateway/query_gateway.h"
#include "recovery/node_recovery.h"
#include "replica/membership/repair_health.h"
#include "server/admin_endpoints.h"
#include "server/backup_endpoints.h"
#include "server/component_metrics.h"
#include "server/contact_survey.h"
#include "server/deletion_endpoints.h"
#include "server/identity_file.h"
#include "server/ingest_endpoints.h"
#include "server/quarantine_endpoints.h"
#include "server/query_endpoints.h"
#include "server/response_pacing.h"
#include "server/responses.h"
#include "server/status_endpoints.h"
#include "server/ui_endpoints.h"

namespace wintrail {
namespace {

// For this long after a start, a silent peer may be starting too.
constexpr Duration kPeerStartTime = 10s;

std::unique_ptr<TcpNetwork> make_network(const NodeOptions& options, NodeId node, EventLoop& loop,
                                         const ClusterDirectory& directory,
                                         std::function<std::vector<NodeId>()> list_expected_peers) {
  const auto resolve_address = [&directory](NodeId peer) -> std::optional<std::string> {
    const std::vector<NodeRecord>& nodes = directory.get_map()->nodes;
    if (peer.value >= nodes.size() || nodes[peer.value].state == NodeState::kRemoved) return std::nullopt;
    return nodes[peer.value].peer_address;
  };
  TcpNetworkOptions network{.node = node,
                            .cluster = options.cluster_id,
                            .listen_address = options.peer_listen_address,
                            .resolve_address = resolve_address};
  network.get_required_version = [&directory] {
    // The previous release would serve lines beside still earlier ones.
    return check_format_version(*directory.get_map()) ? directory.get_map()->format_version : kPeerProtocolVersion;
  };
  network.find_site = [&directory](NodeId peer) {
    const std::vector<NodeRecord>& nodes = directory.get_map()->nodes;
    return peer.value < nodes.size() ? std::optional(nodes[peer.value].site) : std::nullopt;
  };
  network.codec_between_sites = options.codec_between_sites;
  if (!options.peer_tls.certificate_file.empty()) {
    network.tls = options.peer_tls;
    network.list_expected_peers = std::move(list_expected_peers);
    network.idle_timeout = 24h;
  }
  return make_tcp_network(loop, std::move(network));
}

Task<HttpResponse> get_root(const IngestOptions& options, HttpRequest request) {
  if (request.find_header("accept").value_or("").find("text/html") == std::string_view::npos) {
    co_return make_elasticsearch_root_response(options);
  }
  co_return HttpResponse{.status = 302, .headers = {{"Location", "ui/"}}};
}

}  // namespace

NodeServices::NodeServices(const NodeOptions& options, NodeId node, EventLoop& loop, FileSystem& file_system,
                           KeyValueStore& store, HttpClient& store_client, ClusterDirectory& directory)
    : options_(options),
      network_(make_network(options, node, loop, directory, [this] { return list_expected_peers(); })),
      flow_control_(
          node, loop, *network_, [&directory] { return directory.get_map(); }, read_interface_counts),
      environment_{node, loop, file_system, *network_, store, directory, flow_control_},
      replicas_(environment_, options.replica, options.data_directory, create_node_recovery),
      gateway_(environment_, options.ingest),
      query_engine_(environment_, replicas_, options.query),
      tail_records_(loop, file_system, options.data_directory),
      deletions_(environment_, replicas_, [this] { return disk_monitor_.find_problem(); }),
      rules_(node, loop, *network_, directory, query_engine_.get_gateway(), options.rules, file_system,
             options.data_directory),
      self_repair_(node, loop, *network_, directory, options.repair, [this] { return get_repair_health(); }),
      settings_negotiator_(
          node, loop, *network_, directory, options.replica.retention,
          [&file_system, path = options.data_directory] { raise_directory_format(file_system, path); }),
      disk_monitor_(loop, file_system, options.data_directory, options.replica.reserved_disk_bytes,
                    directory.get_tick_phase()),
      store_inspector_(loop, store_client, options.store),
      status_collector_(environment_, replicas_, store_inspector_, gateway_.get_outcomes(),
                        query_engine_.get_gateway().get_outcomes(), [this] { return get_node_status(); }),
      start_time_(loop.get_time()) {
  serve_contact_reports(loop, *network_);
}

NodeServices::~NodeServices() { network_->stop_serving(); }

Routes NodeServices::make_routes(HttpClient& store_client) {
  Routes routes = {{{"GET"}, "/", Right::kNone, std::bind_front(get_root, std::cref(options_.ingest))}};
  add_ui_routes(routes);
  add_query_routes(routes, query_engine_, tail_records_);
  for (Route& route : routes) route.handler = pace_responses(flow_control_.link, std::move(route.handler));
  add_status_routes(routes, replicas_, status_collector_);
  add_admin_routes(routes, environment_, self_repair_, store_client, options_.store.endpoints);
  add_backup_routes(routes, environment_.directory, replicas_.get_backup_source());
  add_deletion_routes(routes, deletions_, query_engine_);
  rules_.add_routes(routes);
  add_tenant_routes(routes, environment_);
  add_quarantine_routes(routes, environment_, gateway_);
  // Last, because the Elasticsearch routes begin with a wildcard.
  add_ingest_routes(routes, gateway_);
  return routes;
}

Status NodeServices::check_readiness() const {
  if (is_shutting_down_) return make_error(ErrorCode::kShuttingDown, "this node is shutting down");
  if (const Status format = check_format_version(*environment_.directory.get_map()); !format) return format;
  if (const Status lineage = environment_.directory.check_lineage(); !lineage) return lineage;
  if (const Status health = gateway_.get_health().check_health(); !health) return health;
  const NodeStatus status = get_node_status();
  // A lost replica does not count: it takes part in inserts, and its rebuild can last hours.
  // Nor does one that waits for an absent node, or every node that shares a shard with it would lose its clients.
  // Nor does one that is moving here, because a site's outage opens temporary replicas on every node at once.
  const auto starting_count = std::ranges::count_if(status.replicas, [&](const ReplicaStatus& replica) {
    const ShardPlacement& placement = get_placement(*environment_.directory.get_map(), replica.shard);
    const bool is_incoming = placement.is_moving() && placement.incoming_replica == environment_.node;
    return replica.state == ReplicaState::kStarting && !is_incoming &&
           (replica.awaited_nodes.empty() || status.uptime < kPeerStartTime);
  });
  if (starting_count == 0) return Ok{};
  return make_error(ErrorCode::kReplicaStarting, "{} of {} replicas are still catching up with their logs",
                    starting_count, status.replicas.size());
}

void NodeServices::collect_metrics(MetricSet& metrics) const {
  add_metrics(metrics, network_->get_statistics(),
              environment_.directory.get_map()->nodes.at(environment_.node.value).site);
  add_metrics(metrics, *environment_.directory.get_map());
  add_metrics(metrics, replicas_.get_statistics());
  add_metrics(metrics, replicas_.get_object_statistics());
  add_metrics(metrics, gateway_.get_statistics());
  add_metrics(metrics, flow_control_);
  rules_.collect_metrics(metrics);
  add_metrics(metrics, query_engine_.get_statistics());
  usage_metrics_.collect_metrics(metrics);
  const NodeStatus status = get_node_status();
  add_metrics(metrics, status);
  for (const ReplicaStatus& replica : status.replicas) {
    const ReplicaSet& nodes = get_placement(*environment_.directory.get_map(), replica.shard).replicas;
    add_metrics(metrics, replica, /*is_placed=*/contains_node(nodes, environment_.node));
  }
  add_metrics(metrics, store_inspector_.get_last_health());
}

// A node needs the other replicas of its shards. Only once it has clients does it need every shard's writer and
// standby.
std::vector<NodeId> NodeServices::list_expected_peers() const {
  const bool has_clients = gateway_.get_statistics().piece_count > 0 || query_engine_.get_statistics().query_count > 0;
  std::set<NodeId> peers;
  for (const ShardPlacement& shard : environment_.directory.get_map()->shards) {
    if (std::ranges::count(shard.replicas, environment_.node) > 0) {
      peers.insert(shard.replicas.begin(), shard.replicas.end());
    } else if (has_clients) {
      peers.insert({shard.replicas[0], shard.replicas[1]});
    }
  }
  return {peers.begin(), peers.end()};
}

Task<SelfRepair::LocalHealth> NodeServices::get_repair_health() {
  const NodeStatus status = get_node_status();
  SelfRepair::LocalHealth health = summarize_repair_health(status.replicas);
  health.has_disk_problem |= status.disk_problem.has_value();
  health.lagging_shards = co_await find_lagging_shards(environment_.runtime, replicas_, status.replicas);
  // Without the store, a log may be old although the replica has all of its parts.
  if (!status.has_store_quorum) health.lagging_shards = *health.active_shards;
  co_return health;
}

Task<> NodeServices::drain_inserts() {
  is_shutting_down_ = true;
  return replicas_.drain_inserts();
}

NodeStatus NodeServices::get_node_status() const {
  NodeStatus status{.version = WINTRAIL_VERSION,
                    .uptime = environment_.runtime.get_time() - start_time_,
                    .free_disk_bytes = disk_monitor_.get_free_bytes(),
                    .has_store_quorum = environment_.directory.has_quorum(),
                    .is_store_behind = environment_.directory.is_store_behind(),
                    .is_shutting_down = is_shutting_down_,
                    .max_format_version = kClusterFormatVersion,
                    .disk_problem = disk_monitor_.find_problem(),
                    .quarantined_block_count = replicas_.get_statistics().quarantined_block_count};
  status.slow_write_time = disk_monitor_.get_slow_write_time();
  status.token_problem = token_problem_;
  status.unrepeated_deletions = replicas_.get_statistics().unrepeated_deletions;
  for (const ShardId shard : replicas_.list_shards()) {
    Result<ReplicaStatus> replica = replicas_.get_replica_status(shard, StatusDetail::kSummary);
    if (!replica) continue;
    // A rollback usually leaves the map as it was, and shows only in the logs.
    status.is_store_behind |= replica->needs_restore;
    status.replicas.push_back(std::move(*replica));
  }
  return status;
}

}  // namespace wintrail
