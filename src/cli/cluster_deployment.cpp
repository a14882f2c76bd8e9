#include "cli/cluster_deployment.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "cli/cluster_processes.h"
#include "cli/cluster_restore.h"
#include "coordination/cluster_directory.h"
#include "coordination/etcd_store.h"
#include "coordination/placement.h"
#include "coordination/store_recovery.h"
#include "disk/posix_file_system.h"
#include "http/http_client.h"
#include "net/socket.h"
#include "server/addresses.h"
#include "server/membership.h"

namespace wintrail {
namespace {

constexpr Duration kStatusTimeout = 10s;
constexpr Duration kHeartbeatTimeout = 3s;

// Yields 0 if the coordinators write no heartbeat in time. The first start of a shard then needs all three replicas.
Task<StoreIncarnation> wait_for_incarnation(Runtime& runtime, KeyValueStore& store) {
  StoreLease lease(runtime, store);
  const TimePoint deadline = runtime.get_time() + kHeartbeatTimeout;
  for (TimePoint now = runtime.get_time(); now < deadline; now = runtime.get_time()) {
    const auto result = co_await store.execute_transaction({.reads = {{kHeartbeatKey}}}, deadline - now);
    if (result) lease.record_read(now, result->reads.at(0));
    if (const auto incarnation = lease.get_incarnation().value_or(StoreIncarnation());
        incarnation != StoreIncarnation())
      co_return incarnation;
    co_await sleep_for(runtime, 20ms);
  }
  co_return StoreIncarnation();
}

// Returns the name in the one spelling that the cluster map and certificates use.
std::string normalize_host(const std::string& host) {
  const bool is_ipv6 = std::ranges::count(host, ':') > 1;
  const auto is_valid = [&](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_' ||
           (is_ipv6 && character == ':');
  };
  if (host.empty() || !std::ranges::all_of(host, is_valid)) {
    throw_failure(ErrorCode::kBadRequest, "invalid host \"{}\": expected a DNS name or an IP address, without a port",
                  host);
  }
  return absl::AsciiStrToLower(host);
}

std::vector<ProcessLocation> list_machines(const DeploymentOptions& options) {
  if (!options.sites.empty() && options.sites.size() != options.hosts.size()) {
    throw_failure(ErrorCode::kBadRequest, "--sites has {} elements, but needs one for each of the {} hosts",
                  options.sites.size(), options.hosts.size());
  }
  std::vector<ProcessLocation> machines;
  for (size_t index = 0; index < options.hosts.size(); ++index) {
    const std::string host = normalize_host(options.hosts[index]);
    if (std::ranges::count(machines, host, &ProcessLocation::host) > 0) {
      throw_failure(ErrorCode::kBadRequest, "--hosts lists {} twice; use --nodes-per-host", host);
    }
    machines.push_back({host, host, options.sites.empty() ? "" : options.sites[index]});
  }
  return machines;
}

// By default the first host of each site, then the first of the others.
std::vector<std::string> select_coordinator_hosts(const DeploymentOptions& options,
                                                  const std::vector<ProcessLocation>& machines) {
  std::vector<std::string> hosts;
  hosts.reserve(kCoordinatorCount);
  for (const std::string& host : options.coordinator_hosts) hosts.push_back(normalize_host(host));
  if (hosts.empty()) {
    std::set<std::string> sites;
    for (const ProcessLocation& machine : machines) {
      const auto offset = sites.insert(machine.site).second ? std::ssize(sites) - 1 : std::ssize(hosts);
      hosts.insert(hosts.begin() + offset, machine.host);
    }
    hosts.resize(kCoordinatorCount);
  }
  if (hosts.size() != kCoordinatorCount || std::set(hosts.begin(), hosts.end()).size() != kCoordinatorCount) {
    throw_failure(ErrorCode::kBadRequest, "--coordinator-hosts needs {} different hosts", kCoordinatorCount);
  }
  return hosts;
}

void print_process(const ClusterConfiguration& configuration, const std::string& name) {
  fmt::print("{}/{}  ->  {}\n", configuration.get_directory(), name,
             extract_host(configuration.read_process(name).record.url));
}

// Gives each new node the first ports from options.port and options.peer_port that its host has not used.
std::vector<std::string> add_nodes(ClusterConfiguration& configuration, const DeploymentOptions& options,
                                   const std::vector<ProcessLocation>& machines) {
  std::set<std::pair<std::string, uint16_t>> used_ports;
  for (const std::string& name : configuration.list_process_names()) {
    const ProcessConfiguration process = configuration.read_process(name);
    for (const std::string& address : {process.listen_address, process.peer_listen_address}) {
      used_ports.emplace(extract_host(process.record.url), parse_host_and_port(address).port);
    }
  }
  const auto allocate_port = [&](const std::string& host, uint16_t port) {
    while (port != 0 && !used_ports.emplace(host, port).second) ++port;
    if (port == 0) throw_failure(ErrorCode::kBadRequest, "{} needs a port above 65535", host);
    return port;
  };
  std::vector<std::string> names;
  for (ProcessLocation location : machines) {
    for (uint32_t count = 0; count < options.nodes_per_host; ++count) {
      location.port = allocate_port(location.host, options.port);
      location.peer_port = allocate_port(location.host, options.peer_port);
      location.is_gateway_only = options.are_nodes_gateway_only;
      names.push_back(configuration.add_node(location));
    }
  }
  return names;
}

// Each gateway sends its own messages to every writer, so a few busy gateways cost less than many idle ones.
std::vector<std::string> select_client_urls(const ClusterConfiguration& configuration) {
  constexpr size_t kMinGatewayCount = 3;
  constexpr size_t kShardsPerGateway = 4;
  std::vector<std::string> urls;
  std::set<std::string> machines;
  std::map<std::string, size_t> machine_counts_by_site;
  // One node of each machine, with the sites in turn.
  std::multimap<size_t, std::string> candidate_urls;
  for (const std::string& name : configuration.get_settings().node_names) {
    const NodeRecord record = configuration.read_process(name).record;
    if (record.is_gateway_only) urls.push_back(record.url);
    if (machines.insert(record.machine).second)
      candidate_urls.emplace(machine_counts_by_site[record.site]++, record.url);
  }
  if (!urls.empty()) return urls;
  const size_t gateway_count = std::max(kMinGatewayCount, configuration.get_settings().shard_count / kShardsPerGateway);
  for (const auto& [round, url] : candidate_urls) {
    if (urls.size() < gateway_count) urls.push_back(url);
  }
  return urls;
}

ClusterMap make_initial_map(const ClusterConfiguration& configuration) {
  const ClusterSettings& settings = configuration.get_settings();
  if (settings.shard_count == 0 || settings.shards_per_group == 0) {
    throw_failure(ErrorCode::kBadRequest, "cluster.toml needs shards and shards_per_group above 0");
  }
  ClusterMap map{.cluster_id = configuration.parse_cluster_id(),
                 .shards_per_group = settings.shards_per_group,
                 .nodes = configuration.read_node_records(),
                 .format_version = kClusterFormatVersion,
                 .names_containers_by_pod_label = true};
  place_shards(map, settings.shard_count);
  return map;
}

// A node with a map may hold lines, and restore-log can rebuild the store from it.
void check_nodes_lack_map(EventLoop& loop, const ClusterConfiguration& configuration) {
  for (const std::string& name : configuration.get_settings().node_names) {
    const auto response =
        loop.run_task(send_node_request(loop, configuration, name, {.method = "GET", .path = "/ready"}));
    if (!response) {
      throw_failure(ErrorCode::kUnreachable, "--repeat needs every node to run, but {} does not answer: {}", name,
                    response.get_error().message);
    }
    if (response->body.find(kMissingMapNotice) == std::string::npos) {
      throw_failure(ErrorCode::kConflict,
                    "{} may have a cluster map; if the store is lost, run `wintrail admin restore-log`", name);
    }
  }
}

}  // namespace

void initialize_deployment(const DeploymentOptions& options) {
  const std::vector<ProcessLocation> machines = list_machines(options);
  if (machines.size() < kCoordinatorCount) {
    throw_failure(ErrorCode::kBadRequest, "a shard's 3 replicas need 3 machines, but --hosts lists {}",
                  machines.size());
  }
  const std::vector<std::string> coordinator_hosts =
      options.store_endpoints.empty() ? select_coordinator_hosts(options, machines) : std::vector<std::string>();
  ClusterSettings settings{.shard_count = options.shard_count,
                           .shards_per_group = options.shards_per_group.value_or(kDefaultShardsPerGroup),
                           .data_root = std::filesystem::absolute(options.data_root)};
  if (!options.store_endpoints.empty()) {
    settings.node_defaults["store_endpoints"] = fmt::format("{}", fmt::join(options.store_endpoints, ","));
  }
  const auto restore = select_restore(options.restore, settings);
  make_posix_file_system()->create_directories(options.directory);
  const FileDescriptor lock = wait_for_lock(options.directory);
  ClusterConfiguration::remove_incomplete_files(options.directory);
  if (!std::filesystem::is_empty(options.directory))
    throw_failure(ErrorCode::kBadRequest, "--config-dir {} is not empty", options.directory);
  absl::Cleanup remove_partial_output = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(options.directory, ignored_error);
  };
  ClusterConfiguration configuration(options.directory, std::move(settings));
  for (const std::string& host : coordinator_hosts) {
    configuration.add_coordinator({.host = host, .port = options.store_port, .peer_port = options.store_peer_port});
  }
  add_nodes(configuration, options, machines);
  DeploymentOptions gateway_options = options;
  gateway_options.nodes_per_host = 1;
  gateway_options.are_nodes_gateway_only = true;
  for (const std::string& host : options.gateway_hosts) {
    const std::string name = normalize_host(host);
    const auto machine = std::ranges::find(machines, name, &ProcessLocation::host);
    add_nodes(configuration, gateway_options, {machine == machines.end() ? ProcessLocation{name, name} : *machine});
  }
  configuration.size_coordinators();
  configuration.apply_assignments(options.assignments);
  if (restore) record_restore(configuration, *restore);
  configuration.save_settings();
  std::move(remove_partial_output).Cancel();

  fmt::print("Created cluster {}. Copy each directory to its host:\n", configuration.get_settings().cluster_id);
  for (const std::string& name : configuration.list_process_names()) print_process(configuration, name);
  if (restore)
    fmt::print("Before a node starts, run on its host: wintrail cluster restore-node --config CONFIG.toml\n");
  fmt::print("Start the processes, then run once: wintrail cluster bootstrap --config-dir {}\n", options.directory);
  fmt::print("Spread the clients over: {}\n", fmt::join(select_client_urls(configuration), ","));
}

FileDescriptor lock_configuration(const std::string& directory) {
  return ClusterConfiguration::is_present(directory) ? wait_for_lock(directory) : FileDescriptor();
}

void add_deployment_nodes(const DeploymentOptions& options) {
  const FileDescriptor lock = lock_configuration(options.directory);
  ClusterConfiguration configuration(options.directory);
  const std::vector<ProcessLocation> machines = list_machines(options);
  const bool has_sites =
      !configuration.read_process(configuration.get_settings().node_names.front()).record.site.empty();
  if (has_sites && options.sites.empty()) throw_failure(ErrorCode::kBadRequest, "this cluster has sites: give --sites");
  const std::vector<std::string> names = add_nodes(configuration, options, machines);
  configuration.save_settings();
  for (const std::string& name : names) print_process(configuration, name);
  fmt::print("Copy each directory to its host and start the node{}\n",
             options.are_nodes_gateway_only ? "." : ", then run: wintrail admin rebalance");
}

void replace_deployment_coordinator(const DeploymentOptions& options, const std::string& name) {
  const FileDescriptor lock = lock_configuration(options.directory);
  ClusterConfiguration configuration(options.directory);
  const std::string host = normalize_host(options.hosts.at(0));
  for (const std::string& other_name : configuration.get_settings().coordinator_names) {
    const ProcessConfiguration other = configuration.read_process(other_name);
    if (other_name == name || extract_host(other.record.url) != host) continue;
    for (const std::string& address : {other.listen_address, other.peer_listen_address}) {
      if (const uint16_t port = parse_host_and_port(address).port;
          port == options.store_port || port == options.store_peer_port) {
        throw_failure(ErrorCode::kBadRequest, "{} already uses port {} of {}", other_name, port, host);
      }
    }
  }
  configuration.relocate_coordinator(name,
                                     {.host = host, .port = options.store_port, .peer_port = options.store_peer_port});
  print_process(configuration, name);
  fmt::print(
      "Copy it to its host and start it. Then copy every other config.toml again and restart those processes "
      "one at a time, so that they use the new address.\n");
}

std::unique_ptr<HttpClient> make_store_client(EventLoop& loop, const ClusterConfiguration& configuration) {
  const TlsOptions tls = configuration.read_process(configuration.get_settings().node_names.front()).store_tls;
  const bool has_tls_files = !tls.ca_file.empty() || !tls.certificate_file.empty();
  return make_http_client(loop, {.tls = has_tls_files ? make_client_tls_context(tls) : nullptr});
}

Task<Result<HttpResponse>> send_node_request(EventLoop& loop, const ClusterConfiguration& configuration,
                                             std::string name, HttpRequest request) {
  const ProcessConfiguration process = configuration.read_process(name);
  HttpClientOptions options;
  if (!process.client_certificate_file.empty()) {
    // Its authority is unknown and its names are the public ones, so the certificate itself is the trust anchor.
    options.tls = make_client_tls_context({.ca_file = process.client_certificate_file,
                                           .verifies_host_name = false,
                                           .trusts_first_certificate_only = true});
  } else if (configuration.get_settings().is_secured) {
    options.tls = make_client_tls_context({.ca_file = configuration.get_directory() + "/ca.pem"});
  }
  const std::unique_ptr<HttpClient> client = make_http_client(loop, std::move(options));
  co_return co_await client->send_request(process.direct_url, std::move(request), kStatusTimeout);
}

void bootstrap_cluster(EventLoop& loop, ClusterConfiguration& configuration, bool allows_repetition) {
  ClusterSettings& settings = configuration.get_settings();
  if (settings.is_bootstrapped && !allows_repetition) {
    throw_failure(ErrorCode::kConflict,
                  "this cluster has been bootstrapped; if its store is lost, run `wintrail admin restore-log`, or pass "
                  "--repeat if no node had started by then");
  }
  if (settings.is_bootstrapped) check_nodes_lack_map(loop, configuration);
  ClusterMap map = make_initial_map(configuration);
  const std::unique_ptr<HttpClient> http_client = make_store_client(loop, configuration);
  const std::vector<std::string> endpoints = configuration.list_store_endpoints();
  const auto restore = read_recorded_restore(configuration.get_directory());
  const Position previous_position =
      std::max(restore ? restore->first_position : Position(0), Position(settings.first_position.value_or(0)));
  const FormationRule rule =
      settings.is_bootstrapped || settings.bootstrap_id != 0 ? FormationRule::kRestore : FormationRule::kBootstrap;
  loop.run_task(ensure_store_exists(loop, *http_client, endpoints, rule)).throw_if_error();
  const std::string key_prefix = configuration.read_process(settings.node_names.front()).store_prefix;
  EtcdStore store(loop, *http_client, {endpoints, key_prefix});
  // Coordinators write the heartbeat only under the default prefix.
  const bool is_store_external = settings.coordinator_names.empty() || key_prefix != kDefaultKeyPrefix;
  const StoreIncarnation incarnation =
      is_store_external ? StoreIncarnation() : loop.run_task(wait_for_incarnation(loop, store));
  if (restore) map = restore->map;
  // An interrupted attempt may have started a cluster too. While a node may have its map, the same map is written
  // again.
  if (settings.is_bootstrapped ||
      (settings.first_position && capture_failure([&] { check_nodes_lack_map(loop, configuration); }))) {
    map.bootstrap_id = (loop.draw_random() >> 1) | 1;
    assign_first_position(map, select_repeated_first_position(previous_position, loop.draw_random()));
  } else {
    map.bootstrap_id = settings.bootstrap_id;
    assign_first_position(map, previous_position);
  }
  // The nodes get a map from the first write, so an interruption must not leave their check to the repetition.
  const auto record_attempt = [&] {
    settings.is_bootstrapped = false;
    settings.first_position = static_cast<int64_t>(map.first_position.value);
    settings.bootstrap_id = static_cast<int64_t>(map.bootstrap_id);
    configuration.save_settings();
  };
  if (restore) {
    // Addresses may have been edited, and nodes added. A node keeps its index.
    map.nodes = configuration.read_node_records();
    initialize_restored_store(loop, store, *restore, map, incarnation, record_attempt);
  } else {
    record_attempt();
    loop.run_task(initialize_cluster(store, std::move(map), incarnation)).throw_if_error();
  }
  settings.is_bootstrapped = true;
  configuration.save_settings();
}

}  // namespace wintrail
