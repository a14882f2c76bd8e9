#include "cli/cluster_local.h"

#include <absl/cleanup/cleanup.h>
#include <re2/re2.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/json.hpp>
#include <csignal>
#include <filesystem>
#include <set>

#include "cli/cluster_deployment.h"
#include "cli/cluster_processes.h"
#include "cli/cluster_restore.h"
#include "coordination/store_recovery.h"
#include "disk/posix_file_system.h"
#include "http/http_client.h"
#include "net/socket.h"
#include "replica/parts/part_directory.h"
#include "runtime/async.h"
#include "server/responses.h"
#include "server/status_fields.h"

namespace wintrail {
namespace {

constexpr const char* kHost = "127.0.0.1";
constexpr const char* kUpLockFile = "/up.lock";
constexpr uint32_t kDefaultNodeCount = 3;
constexpr uint32_t kDefaultShardCount = 4;
constexpr uint16_t kDefaultBasePort = 3100;
constexpr Duration kPollInterval = 50ms;
// Once every shard takes inserts, the remaining replicas get this long to become active too.
constexpr Duration kSettleTimeout = 5s;
// A node that has no cluster map does not listen until it reaches the store.
constexpr Duration kListenTimeout = 5s;

std::string resolve_directory(const std::string& directory) {
  std::string path = std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
  if (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

ClusterConfiguration load_configuration(const std::string& directory) {
  if (!ClusterConfiguration::is_present(directory + "/config")) {
    throw_failure(ErrorCode::kBadRequest, "{} holds no cluster; create one with `wintrail cluster up`", directory);
  }
  return ClusterConfiguration(directory + "/config");
}

uint16_t check_port(uint32_t port) {
  if (port > UINT16_MAX) throw_failure(ErrorCode::kBadRequest, "the cluster needs port {}; lower --base-port", port);
  return static_cast<uint16_t>(port);
}

void add_local_node(ClusterConfiguration& configuration, const LocalClusterOptions& options, uint32_t port,
                    uint32_t peer_port) {
  const size_t index = configuration.get_settings().node_names.size();
  const size_t machine = options.machine_count ? index % *options.machine_count : index;
  configuration.add_node({.host = kHost,
                          .machine = fmt::format("machine-{}", machine),
                          .site = options.site_count == 0 ? "" : fmt::format("site-{}", machine % options.site_count),
                          .port = check_port(port),
                          .peer_port = check_port(peer_port)});
}

bool has_data_directories(const std::string& directory) {
  return std::filesystem::exists(directory) &&
         std::ranges::any_of(std::filesystem::directory_iterator(directory), [](const auto& entry) {
           const std::string name = entry.path().filename();
           static const RE2 process_name(R"((node|coordinator)-\d+)");
           // remove_cluster would also delete a file or a link of such a name.
           return RE2::FullMatch(name, process_name) ||
                  (entry.is_directory() && (name.starts_with("node-") || name.starts_with("coordinator-")));
         });
}

void check_directory_unused(const std::string& directory) {
  // Fresh identities on old data would only be refused later, one process at a time.
  if (has_data_directories(directory)) {
    throw_failure(ErrorCode::kBadRequest, "{0} has data directories, but {0}/config/cluster.toml is missing",
                  directory);
  }
  ClusterConfiguration::remove_incomplete_files(directory + "/config");
  // A new cluster overwrites these, and deletes them if its first start fails.
  for (const std::string& path : {directory + "/config", directory + "/cluster.json"}) {
    const bool is_empty_directory =
        std::filesystem::is_directory(std::filesystem::symlink_status(path)) && std::filesystem::is_empty(path);
    if (std::filesystem::exists(std::filesystem::symlink_status(path)) && !is_empty_directory) {
      throw_failure(ErrorCode::kBadRequest, "{} is not empty and belongs to no cluster; use another --data-dir", path);
    }
  }
}

// From the base port: the nodes' client ports, their peer ports, the coordinators' client ports, their peer ports.
ClusterConfiguration create_configuration(const std::string& directory, const LocalClusterOptions& options) {
  const uint32_t node_count =
      options.node_count.value_or(std::max(kDefaultNodeCount, options.machine_count.value_or(0)));
  const uint32_t machine_count = std::min(node_count, options.machine_count.value_or(node_count));
  if (machine_count < kCoordinatorCount) {
    throw_failure(ErrorCode::kBadRequest,
                  "a shard's 3 replicas need 3 machines, so --nodes and --machines must be at least 3, not {}",
                  machine_count);
  }
  const uint32_t base_port = options.base_port.value_or(kDefaultBasePort);
  const uint32_t store_port = base_port + (2 * node_count);
  check_port(store_port + (2 * kCoordinatorCount) - 1);
  check_directory_unused(directory);
  absl::Cleanup remove_configuration = [&directory] {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory + "/config", ignored_error);
  };
  const uint32_t shard_count = options.shard_count.value_or(kDefaultShardCount);
  ClusterSettings settings{.shard_count = shard_count,
                           .shards_per_group = options.shards_per_group.value_or(kDefaultShardsPerGroup),
                           .is_secured = options.is_secured,
                           .data_root = "../.."};
  const auto restore = select_restore(options.restore, settings);
  ClusterConfiguration configuration(directory + "/config", std::move(settings));
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
    configuration.add_coordinator({.host = kHost,
                                   .port = check_port(store_port + index),
                                   .peer_port = check_port(store_port + kCoordinatorCount + index)});
  }
  for (uint32_t index = 0; index < node_count; ++index) {
    add_local_node(configuration, options, base_port + index, base_port + node_count + index);
  }
  // Whether a node takes replicas depends on --set.
  configuration.apply_assignments(options.assignments);
  if (restore) {
    check_local_data_directories(configuration, directory);
    record_restore(configuration, *restore);
  }
  std::move(remove_configuration).Cancel();
  return configuration;
}

template <class T>
void check_unchanged(std::string_view flag, std::optional<T> value, T current_value) {
  if (value && *value != current_value) {
    throw_failure(ErrorCode::kBadRequest, "this cluster was created with {} {}, which `cluster up` cannot change", flag,
                  current_value);
  }
}

// Further nodes take the ports after the last one in use.
ClusterConfiguration extend_configuration(const std::string& directory, const LocalClusterOptions& options) {
  ClusterConfiguration configuration = load_configuration(directory);
  const ClusterSettings& settings = configuration.get_settings();
  const auto get_port = [](const std::string& address) { return parse_host_and_port(address).port; };
  check_unchanged("--shards", options.shard_count, settings.shard_count);
  check_unchanged("--shards-per-group", options.shards_per_group, settings.shards_per_group);
  check_unchanged("--base-port", options.base_port, get_port(configuration.read_process("node-0").listen_address));
  check_unchanged("--secure", options.is_secured ? std::optional(true) : std::nullopt, settings.is_secured);
  if (options.node_count.value_or(UINT32_MAX) < settings.node_names.size()) {
    throw_failure(ErrorCode::kBadRequest, "this cluster has {} nodes; --nodes can only add more",
                  settings.node_names.size());
  }
  if (!options.restore.location.empty()) check_same_restore(configuration, options.restore);
  uint32_t last_port = 0;
  for (const std::string& name : configuration.list_process_names()) {
    last_port = std::max<uint32_t>(last_port, get_port(configuration.read_process(name).peer_listen_address));
  }
  for (; settings.node_names.size() < options.node_count.value_or(0); last_port += 2) {
    add_local_node(configuration, options, last_port + 1, last_port + 2);
  }
  configuration.apply_assignments(options.assignments);
  return configuration;
}

Task<> wait_until_listening(EventLoop& loop, const LocalProcesses& processes, ProcessConfiguration process,
                            TimePoint deadline) {
  while (loop.get_time() < deadline) {
    processes.check_running({process.record.name});
    if (!processes.is_running(process.record.name)) co_return;
    try {
      co_await connect_socket(loop, parse_host_and_port(process.listen_address), deadline);
      co_return;
    } catch (const Failure&) {  // NOLINT(bugprone-empty-catch): not listening yet.
    }
    co_await sleep_for(loop, kPollInterval / 5);
  }
}

struct Readiness {
  size_t refusing_shard_count = 0;
  bool is_settled = true;
  bool needs_restore = false;
  bool has_stopping_node = false;
};

Readiness read_readiness(const HttpResponse& response, size_t node_count) {
  using namespace status_fields;
  if (response.status != 200) throw Failure(parse_error_response(response));
  boost::json::error_code ignored_error;
  const boost::json::value status = boost::json::parse(response.body, ignored_error);
  if (get_array(status, "shards").empty()) throw_failure(ErrorCode::kCorrupt, "the node's status lists no shards");
  Readiness readiness{
      .is_settled = get_array(status, "nodes").size() >= node_count && !is_null(status, "retention_seconds"),
      .needs_restore = get_flag(status, "store_needs_restore")};
  for (const boost::json::value& coordinator : get_array(status, "coordinators")) {
    readiness.is_settled &= get_text(coordinator, "state") == "voting";
  }
  for (const boost::json::value& node : get_array(status, "nodes")) {
    readiness.is_settled &= get_flag(node, "reachable");
    readiness.has_stopping_node |= get_flag(node, "shutting_down");
  }
  for (const boost::json::value& shard : get_array(status, "shards")) {
    // Waiting frees no disk, and the cluster must run for an operator to shorten its retention.
    readiness.refusing_shard_count +=
        !get_flag(shard, "accepts_inserts") && get_text(shard, "insert_error") != "disk_full";
    for (const boost::json::value& replica : get_array(shard, "replicas")) {
      readiness.is_settled &= get_text(replica, "state") == "active";
      readiness.needs_restore |= get_flag(replica, "needs_restore");
    }
  }
  return readiness;
}

// A script may probe /ready as soon as the command returns.
Task<> wait_for_ready_endpoints(EventLoop& loop, const ClusterConfiguration& configuration, TimePoint deadline) {
  for (const std::string& name : configuration.get_settings().node_names) {
    while (loop.get_time() < deadline) {
      const auto response = co_await send_node_request(loop, configuration, name, {.method = "GET", .path = "/ready"});
      if (!response || response->status == 200) break;
      co_await sleep_for(loop, kPollInterval);
    }
  }
}

// Yields true when every shard takes inserts, or false if that needs restore-log.
Task<bool> wait_until_ready(EventLoop& loop, const ClusterConfiguration& configuration, LocalProcesses& processes,
                            std::vector<std::string> started_names, Duration timeout) {
  const TimePoint deadline = loop.get_time() + timeout;
  const std::vector<std::string>& node_names = configuration.get_settings().node_names;
  const std::unique_ptr<HttpClient> store_client = make_store_client(loop, configuration);
  HttpRequest request{.method = "GET", .path = "/api/v1/status"};
  if (const std::string secret = configuration.read_admin_secret(); !secret.empty()) {
    request.headers.emplace_back("authorization", "Bearer " + secret);
  }
  TimePoint settle_deadline = kNoDeadline;
  for (size_t attempt = 0;; ++attempt) {
    processes.check_running(started_names);
    // The processes that were found running may have been shutting down.
    for (const std::string& name : configuration.list_process_names()) {
      if (std::ranges::count(started_names, name) > 0 || processes.is_running(name)) continue;
      processes.start_processes({name});
      started_names.push_back(name);
      settle_deadline = kNoDeadline;
    }
    const TimePoint start_time = loop.get_time();
    const Result<HttpResponse> response =
        co_await send_node_request(loop, configuration, node_names[attempt % node_names.size()], request);
    auto readiness = capture_failure([&] { return read_readiness(*response, processes.count_running(node_names)); });
    if (readiness && readiness->has_stopping_node) {
      readiness = make_error(ErrorCode::kUnreachable, "a node is still shutting down");
    }
    if (readiness && (readiness->refusing_shard_count == 0 || readiness->needs_restore)) {
      settle_deadline = std::min(settle_deadline, loop.get_time() + kSettleTimeout);
      if (readiness->is_settled || loop.get_time() >= settle_deadline) {
        co_await wait_for_ready_endpoints(loop, configuration, settle_deadline);
        co_return !readiness->needs_restore;
      }
    } else if (attempt % 20 == 19 &&
               co_await is_store_lost(loop, *store_client, configuration.list_store_endpoints())) {
      co_return false;
    }
    if (loop.get_time() >= deadline) {
      throw_failure(ErrorCode::kTimeout, "the cluster is not ready after {:.0f} s: {}", convert_to_seconds(timeout),
                    readiness ? fmt::format("{} shards refuse inserts", readiness->refusing_shard_count)
                              : readiness.get_error().message);
    }
    // A status request costs a message to every node, so a large cluster is asked less often.
    co_await sleep_for(loop, std::max(kPollInterval, std::min<Duration>(loop.get_time() - start_time, 1s)));
  }
}

void start_and_wait(EventLoop& loop, const ClusterConfiguration& configuration, LocalProcesses& processes,
                    const std::vector<std::string>& names, std::vector<std::string>& started_names) {
  const std::vector<std::string> new_names = processes.start_processes(names);
  started_names.insert(started_names.end(), new_names.begin(), new_names.end());
  const TimePoint deadline = loop.get_time() + kListenTimeout;
  for (const std::string& name : new_names) {
    loop.run_task(wait_until_listening(loop, processes, configuration.read_process(name), deadline));
  }
}

// Nodes first, so that they can finish their inserts.
void stop_cluster(const ClusterConfiguration& configuration, LocalProcesses& processes) {
  processes.stop_processes(configuration.get_settings().node_names);
  processes.stop_processes(configuration.get_settings().coordinator_names);
}

void print_summary(const std::string& directory, const ClusterConfiguration& configuration, size_t running_node_count,
                   bool takes_inserts) {
  const ClusterSettings& settings = configuration.get_settings();
  const std::string url = configuration.read_process(settings.node_names.front()).direct_url;
  fmt::print("{} nodes with {} shards are up at {}; {}/cluster.json lists the processes.\n", running_node_count,
             settings.shard_count, url, directory);
  if (settings.is_secured)
    fmt::print("Clients need {0}/config/ca.pem and a token, such as {0}/config/admin.token.\n", directory);
  if (!takes_inserts) {
    fmt::print(stderr,
               "The coordination store is lost or rolled back. Inserts are refused until you run:\n"
               "  wintrail admin restore-log --url {}\n",
               url);
  }
  std::fflush(stdout);
}

std::set<std::filesystem::path> list_part_files(const std::filesystem::path& directory,
                                                const ClusterConfiguration& configuration) {
  std::set<std::filesystem::path> paths;
  for (const std::string& name : configuration.get_settings().node_names) {
    if (!std::filesystem::is_directory(directory / name)) continue;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory / name)) {
      if (entry.path().extension() == kPartExtension) paths.insert(entry.path());
    }
  }
  return paths;
}

// A failed `up` undoes its work, which must not be another one's. The lock of `directory` is for starts and stops, and
// `config` may be created or removed meanwhile.
FileDescriptor lock_cluster_up(const std::string& directory, Duration timeout) {
  make_posix_file_system()->create_directories(directory);
  return wait_for_file_lock(directory + kUpLockFile, timeout);
}

// Keeps the logs.
void remove_cluster(const std::filesystem::path& directory, const ClusterConfiguration& configuration) {
  for (const std::string& name : configuration.list_process_names()) std::filesystem::remove_all(directory / name);
  std::filesystem::remove_all(configuration.get_directory());
  std::filesystem::remove(directory / "cluster.json");
}

// The same command resumes this. A damaged backup leaves nothing behind, so that the next command can name another.
void restore_local_nodes(const std::string& directory, const ClusterConfiguration& configuration) {
  const auto restore = read_recorded_restore(configuration.get_directory());
  if (!restore) return;
  const Status status = capture_failure([&] {
    for (const NodeRecord& node : restore->map.nodes) restore_node(configuration.read_process(node.name).config_file);
  });
  if (!status && status.get_error().code == ErrorCode::kNotFound) remove_cluster(directory, configuration);
  status.throw_if_error();
}

// Until a signal stops the loop, or no process is left, as after `cluster down`.
void run_in_foreground(EventLoop& loop, const std::string& directory) {
  fmt::print("Press Ctrl-C to stop the cluster.\n");
  std::fflush(stdout);
  loop.set_signal_handler(SIGCHLD, [&] {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    const Result<size_t> running_count = capture_failure([&] {
      const ClusterConfiguration configuration = load_configuration(directory);
      return LocalProcesses(loop, directory, configuration).count_running(configuration.list_process_names());
    });
    if (running_count && *running_count == 0) loop.stop_loop();
  });
  loop.run_loop();
  // Other commands may have added or restarted processes.
  const ClusterConfiguration configuration = load_configuration(directory);
  LocalProcesses processes(loop, directory, configuration);
  stop_cluster(configuration, processes);
}

}  // namespace

void run_cluster_up(const LocalClusterOptions& options) {
  const std::string directory = resolve_directory(options.directory);
  FileDescriptor up_lock = lock_cluster_up(directory, options.timeout);
  FileDescriptor configuration_lock = lock_configuration(directory + "/config");
  const bool is_new = !ClusterConfiguration::is_present(directory + "/config");
  ClusterConfiguration configuration =
      is_new ? create_configuration(directory, options) : extend_configuration(directory, options);
  ClusterSettings& settings = configuration.get_settings();
  const std::vector<std::string> previous_node_flags = settings.node_flags;
  if (!options.node_flags.empty()) settings.node_flags = options.node_flags;
  configuration.save_settings();
  configuration_lock = FileDescriptor();
  if (!settings.is_bootstrapped) restore_local_nodes(directory, configuration);

  EventLoop loop;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    loop.set_signal_handler(signal_number, [&loop] { loop.stop_loop(); });
  }
  LocalProcesses processes(loop, directory, configuration);
  const bool was_running = processes.count_running(configuration.list_process_names()) > 0;
  bool may_hold_lines = !is_new;
  const auto restored_files = is_new ? list_part_files(directory, configuration) : std::set<std::filesystem::path>();
  try {
    // Once a node runs, the cluster may have to stay, and its ports cannot change.
    if (is_new) {
      for (const std::string& name : configuration.list_process_names()) processes.wait_for_free_addresses(name);
    }
    std::vector<std::string> started_names;
    start_and_wait(loop, configuration, processes, settings.coordinator_names, started_names);
    if (!settings.is_bootstrapped) bootstrap_cluster(loop, configuration);
    start_and_wait(loop, configuration, processes, settings.node_names, started_names);
    may_hold_lines = true;
    const bool takes_inserts =
        loop.run_task(wait_until_ready(loop, configuration, processes, started_names, options.timeout));
    print_summary(directory, configuration, processes.count_running(settings.node_names), takes_inserts);
  } catch (const Failure&) {
    // Leaves nothing behind that would make the corrected command fail.
    if (!was_running) stop_cluster(configuration, processes);
    settings.node_flags = previous_node_flags;
    configuration.save_settings();
    // The first nodes acknowledge inserts while a later one may still fail to start.
    if (!may_hold_lines && list_part_files(directory, configuration) == restored_files)
      remove_cluster(directory, configuration);
    throw;
  }
  up_lock = FileDescriptor();
  if (!options.detaches) run_in_foreground(loop, directory);
}

void run_cluster_start(const std::string& directory, const std::vector<std::string>& names) {
  const std::string canonical_directory = resolve_directory(directory);
  const ClusterConfiguration configuration = load_configuration(canonical_directory);
  EventLoop loop;
  LocalProcesses processes(loop, canonical_directory, configuration);
  std::vector<std::string> started_names;
  start_and_wait(loop, configuration, processes, names, started_names);
  for (const std::string& name : names) {
    fmt::print("{} {}.\n", name, std::ranges::count(started_names, name) > 0 ? "has started" : "is already running");
  }
}

void run_cluster_stop(const std::string& directory, const std::vector<std::string>& names) {
  const std::string canonical_directory = resolve_directory(directory);
  // A failed first `up` leaves only its lock and logs, and nothing to stop.
  if (names.empty() && !ClusterConfiguration::is_present(canonical_directory + "/config") &&
      std::filesystem::exists(canonical_directory + kUpLockFile)) {
    return;
  }
  const ClusterConfiguration configuration = load_configuration(canonical_directory);
  // Refuses an unknown name.
  for (const std::string& name : names) configuration.read_process(name);
  EventLoop loop;
  LocalProcesses processes(loop, canonical_directory, configuration);
  names.empty() ? stop_cluster(configuration, processes) : processes.stop_processes(names);
}

}  // namespace wintrail
