#include "coordination/etcd_command.h"
#include "http/url.h"

namespace wintrail {
namespace {

// While a Go program is busy, its monitor thread wakes every 20 us. This slack lets it sleep, and saves a third of
// etcd's CPU. It delays a heartbeat by at most a fifteenth of the election timeout.
constexpr Duration kTimerSlack = 20ms;

void append_security_flags(const SupervisorOptions& options, std::vector<std::string>& arguments) {
  if (!options.uses_tls()) {
    // Keeps web pages away from an unauthenticated member on loopback.
    arguments.push_back(fmt::format("--host-whitelist=localhost,127.0.0.1,::1,{},{}",
                                    extract_host(options.advertised_url), extract_host(options.listen_address)));
    arguments.push_back("--cors=" + options.advertised_url);
    return;
  }
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}cert-file={}", prefix, options.tls.certificate_file));
    arguments.push_back(fmt::format("{}key-file={}", prefix, options.tls.key_file));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, options.tls.ca_file));
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
  }
  // The certificate authority identifies a member. Its source address does not, behind a proxy or NAT.
  arguments.push_back(
      fmt::format("--{}peer-skip-client-san-verification", options.has_experimental_flags ? "experimental-" : ""));
}

// journal/etcd-cpu.md has the measurements behind the Go settings.
std::vector<std::string> make_environment(const SupervisorOptions& options) {
  std::vector<std::string> environment = list_environment();
  // etcd refuses to start if a variable shadows a flag, and members must not reach each other through a web proxy.
  std::erase_if(environment, [](const std::string& variable) {
    return (variable.starts_with("ETCD_") && !variable.starts_with("ETCD_UNSUPPORTED_ARCH=")) ||
           variable.starts_with("GOMAXPROCS=") || variable.starts_with("NO_PROXY=");
  });
  environment.push_back(fmt::format("GOMAXPROCS={}", options.etcd_thread_count));
  environment.emplace_back("NO_PROXY=*");
  return environment;
}

}  // namespace

std::string get_etcd_directory(const SupervisorOptions& options) { return options.data_directory + "/etcd"; }

std::string get_wal_directory(const SupervisorOptions& options) { return get_etcd_directory(options) + "/member/wal"; }

ProcessOptions make_etcd_command(const SupervisorOptions& options, const InitialCluster& cluster) {
  std::vector<std::string> arguments = {
      options.etcd_program,
      "--name=" + options.name,
      "--data-dir=" + get_etcd_directory(options),
      "--listen-client-urls=" + options.make_url(options.listen_address),
      "--advertise-client-urls=" + options.advertised_url,
      "--listen-peer-urls=" + options.make_url(options.peer_listen_address),
      "--initial-advertise-peer-urls=" + options.get_peer_url(),
      fmt::format("--initial-cluster={}", fmt::join(cluster.members, ",")),
      cluster.formation_token.empty() ? "--initial-cluster-state=existing" : "--initial-cluster-state=new",
      "--initial-cluster-token=wintrail-" + cluster.formation_token,
      // Heartbeats are half of an idle store's CPU time. etcd allows at most a fifth of the election timeout.
      "--heartbeat-interval=60",
      // A split vote doubles an election, which must still fit the limit on acknowledgements.
      "--election-timeout=300",
      "--pre-vote",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--max-wals=2",
      "--quota-backend-bytes=8589934592",
      // The write-ahead log makes a write durable. The backend's commits only shorten the replay after a crash.
      "--backend-batch-interval=1s",
      "--logger=zap",
      "--log-level=error",
  };
  append_security_flags(options, arguments);
  arguments.insert(arguments.end(), options.etcd_flags.begin(), options.etcd_flags.end());
  return {.arguments = std::move(arguments),
          .environment = make_environment(options),
          .timer_slack = kTimerSlack,
          .nice_value = kCoordinatorNiceValue};
}

}  // namespace wintrail
