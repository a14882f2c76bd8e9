// The flags of `wintrail cluster`.
#include <CLI/CLI.hpp>

#include "cli/cluster_deployment.h"
#include "cli/cluster_local.h"
#include "cli/cluster_restore.h"
#include "cli/commands.h"
#include "common/units.h"

namespace wintrail {
namespace {

constexpr uint32_t kMaxNodeCount = 10'000;
constexpr const char* kSetHelp =
    "Set a key in a config.toml. NAME is a process, or node or coordinator for all of them. Repeatable";

void set_simple_action(CLI::App& command, std::function<void()> action) {
  set_command_action(command, [action = std::move(action)] {
    action();
    return ExitCode::kSuccess;
  });
}

template <class Count>
void add_shard_options(CLI::App& command, Count& shard_count, std::optional<uint32_t>& shards_per_group,
                       uint32_t default_shard_count) {
  command.add_option("--shards", shard_count, "Number of shards; `admin add-shards` adds more")
      ->check(CLI::Range(1U, kMaxShardCount))
      ->default_str(std::to_string(default_shard_count));
  command.add_option("--shards-per-group", shards_per_group, "Shards that a service starts with")
      ->check(CLI::Range(1U, kMaxShardCount))
      ->default_str(std::to_string(kDefaultShardsPerGroup));
}

void add_restore_options(CLI::App& command, RestoreOptions& options) {
  CLI::Option* location =
      command
          .add_option("--restore-from", options.location, "Build the cluster from a backup: a directory or s3:// URL")
          ->type_name("LOCATION")
          ->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; })
          ->excludes("--shards", "--shards-per-group");
  command.add_option("--restore-backup", options.backup_number, "Its number (default: the newest)")->needs(location);
  const auto set_retention = [&options](const std::string& text) { options.retention = parse_duration(text); };
  command.add_option_function<std::string>("--restore-retention", set_retention, "Replaces the backup's retention")
      ->type_name("DURATION")
      ->needs(location);
  CLI::Option* tier_location =
      command.add_option("--restore-tiering", options.tier_location, "Restore older lines to this object storage")
          ->type_name("LOCATION")
          ->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; })
          ->needs(location);
  const auto set_tier_age = [&options](const std::string& text) { options.tier_age = parse_duration(text); };
  command
      .add_option_function<std::string>("--restore-tiering-after", set_tier_age,
                                        "Their age (default: the backup's, or 6h)")
      ->type_name("DURATION")
      ->needs(tier_location);
}

void add_set_option(CLI::App& command, std::vector<std::string>& assignments) {
  command.add_option("--set", assignments, kSetHelp)->type_name("NAME.KEY=VALUE")->allow_extra_args(false);
}

CLI::Option* add_port_option(CLI::App& command, const std::string& name, auto& port, const std::string& help) {
  return command.add_option(name, port, help)->check(CLI::Range(1, UINT16_MAX))->capture_default_str();
}

void register_local_commands(CLI::App& cluster) {
  const auto options = std::make_shared<LocalClusterOptions>();
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto add_command = [&](const std::string& name, const std::string& help) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, help)->group("On this machine");
    command.add_option("--data-dir", options->directory, "The cluster's directory")->type_name("DIR")->required();
    return command;
  };

  CLI::App& up = add_command("up", "Start a cluster on loopback, or restart the one in --data-dir");
  up.add_option("--nodes", options->node_count, "Number of nodes; a larger number adds to an existing cluster")
      ->check(CLI::Range(1U, kMaxNodeCount))
      ->default_str("3");
  add_shard_options(up, options->shard_count, options->shards_per_group, 4);
  up.add_option("--machines", options->machine_count, "Failure domains to group the nodes into (default: one each)")
      ->check(CLI::Range(1U, kMaxNodeCount));
  up.add_option("--sites", options->site_count, "Sites to group the machines into");
  add_port_option(up, "--base-port", options->base_port, "Port of node-0; the cluster uses 2 * nodes + 6 ports from it")
      ->default_str("3100");
  // It keeps the machine's other users out. It is off because each client then needs a token and a certificate file.
  // Use it on a shared machine, or to measure what a deployment costs. See journal/tls-records.md.
  up.add_flag("--secure", options->is_secured, "Use TLS and tokens, as on real machines");
  up.add_flag("--detach", options->detaches, "Return when every shard takes inserts, and leave the cluster running");
  add_duration_option(up, "--timeout", options->timeout, "How long to wait for that");
  add_restore_options(up, options->restore);
  add_set_option(up, options->assignments);
  up.add_option("NODE_FLAGS", options->node_flags, "After --: flags of `wintrail node`, kept for later starts");
  set_simple_action(up, [options] { run_cluster_up(*options); });

  CLI::App& start = add_command("start", "Start stopped processes again, in the background");
  start.add_option("NAME", *names, "Such as node-0 or coordinator-2")->required();
  set_simple_action(start, [options, names] { run_cluster_start(options->directory, *names); });

  CLI::App& stop = add_command("stop", "Stop processes gracefully");
  stop.add_option("NAME", *names, "Such as node-0 or coordinator-2")->required();
  set_simple_action(stop, [options, names] { run_cluster_stop(options->directory, *names); });

  set_simple_action(add_command("down", "Stop every process"), [options] { run_cluster_stop(options->directory, {}); });
}

void add_node_location_options(CLI::App& command, DeploymentOptions& options) {
  add_list_option(command, "--hosts", options.hosts, "DNS names or IP addresses of the machines")->required();
  add_list_option(command, "--sites", options.sites, "The site of each host");
  command.add_option("--nodes-per-host", options.nodes_per_host, "Nodes on each machine")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  add_port_option(command, "--port", options.port, "Client port of a machine's first node");
  add_port_option(command, "--peer-port", options.peer_port, "Peer port of a machine's first node");
}

void add_store_port_options(CLI::App& command, DeploymentOptions& options) {
  add_port_option(command, "--store-port", options.store_port, "Port at which nodes reach a coordinator");
  add_port_option(command, "--store-peer-port", options.store_peer_port, "Port at which coordinators reach each other");
}

void register_deployment_commands(CLI::App& cluster) {
  const auto options = std::make_shared<DeploymentOptions>();
  const auto add_command = [&](const std::string& name, const std::string& help) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, help)->group("On real machines");
    if (name == "init") add_config_option(command);
    command.add_option("--config-dir", options->directory, "Directory of the cluster's configuration and credentials")
        ->type_name("DIR")
        ->required();
    return command;
  };

  CLI::App& init = add_command("init", "Create credentials and one configuration directory for each process");
  add_node_location_options(init, *options);
  add_shard_options(init, options->shard_count, options->shards_per_group, options->shard_count);
  add_list_option(init, "--gateway-hosts", options->gateway_hosts,
                  "Hosts that each run a gateway-only node, for clients to connect to");
  CLI::Option* coordinator_hosts = add_list_option(init, "--coordinator-hosts", options->coordinator_hosts,
                                                   "Three hosts (default: the first of each site)");
  add_store_port_options(init, *options);
  add_list_option(init, "--store-endpoints", options->store_endpoints,
                  "URLs of an etcd that you run, instead of coordinators")
      ->excludes(coordinator_hosts);
  init.add_option("--data-root", options->data_root, "Parent of the data directories on the machines")
      ->capture_default_str();
  add_restore_options(init, options->restore);
  add_set_option(init, options->assignments);
  set_simple_action(init, [options] { initialize_deployment(*options); });

  CLI::App& bootstrap = add_command("bootstrap", "Create the store and the shards, once the coordinators run");
  bootstrap.add_flag("--repeat", options->repeats_bootstrap, "The store was lost before any node had started");
  set_simple_action(bootstrap, [options] {
    const FileDescriptor lock = lock_configuration(options->directory);
    ClusterConfiguration configuration(options->directory);
    EventLoop loop;
    bootstrap_cluster(loop, configuration, options->repeats_bootstrap);
    fmt::print("Created {} shards.\n", configuration.get_settings().shard_count);
  });

  CLI::App& add_node = add_command("add-node", "Create configuration directories for more nodes");
  add_node_location_options(add_node, *options);
  add_node.add_flag("--gateway-only", options->are_nodes_gateway_only, "The nodes serve clients and take no replica");
  set_simple_action(add_node, [options] { add_deployment_nodes(*options); });

  const auto coordinator_name = std::make_shared<std::string>();
  CLI::App& replace = add_command("replace-coordinator", "Move a dead coordinator to another address");
  replace.add_option("NAME", *coordinator_name, "Such as coordinator-2")->required();
  replace.add_option("--host", options->hosts, "Its new machine")->expected(1)->allow_extra_args(false)->required();
  add_store_port_options(replace, *options);
  set_simple_action(replace,
                    [options, coordinator_name] { replace_deployment_coordinator(*options, *coordinator_name); });

  set_simple_action(
      add_command("refresh-credentials", "Renew every certificate, and copy tokens.toml to every node's directory"),
      [options] {
        const FileDescriptor lock = lock_configuration(options->directory);
        ClusterConfiguration(options->directory).refresh_credentials();
      });
}

void register_restore_node_command(CLI::App& cluster) {
  struct Options {
    std::string config_file;
    std::string location;
    TransferOptions transfer;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cluster.add_subcommand("restore-node", "Fill a node's data directory from the backup, before it starts")
           ->group("On real machines");
  command.add_option("--config", options->config_file, "The node's config.toml")->type_name("FILE")->required();
  command.add_option("--restore-from", options->location, "Where this machine finds the backup, if that differs")
      ->type_name("LOCATION");
  add_transfer_options(command, options->transfer);
  set_simple_action(command, [options] { restore_node(options->config_file, options->location, options->transfer); });
}

}  // namespace

void register_cluster_commands(CLI::App& parent) {
  CLI::App& cluster = *parent.add_subcommand("cluster", "Create and start a cluster, on this machine or on many");
  cluster.require_subcommand(1);
  register_local_commands(cluster);
  register_deployment_commands(cluster);
  register_restore_node_command(cluster);
}

}  // namespace wintrail
