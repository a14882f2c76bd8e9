// The flags of `wintrail coordinator`.
#include <re2/re2.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "coordination/supervisor.h"
#include "http/url.h"
#include "server/addresses.h"

namespace wintrail {
namespace {

// The checks that depend on one option each.
void check_option_values(const SupervisorOptions& options) {
  if (options.name.empty() || options.name.find_first_of(",=") != std::string::npos) {
    throw_failure(ErrorCode::kBadRequest,
                  "invalid --name \"{}\": it must not be empty or contain , or =", options.name);
  }
  for (const std::string& endpoint : options.endpoints) parse_base_url(endpoint);
  check_address_syntax("--listen", options.listen_address);
  check_address_syntax("--peer-listen", options.peer_listen_address);
  for (const std::string& flag : options.etcd_flags) {
    // The supervisor would judge, and erase, other files than those that etcd uses.
    static const RE2 pattern("--?(data-dir|wal-dir|config-file|force-new-cluster)(=.*)?");
    if (RE2::FullMatch(flag, pattern)) {
      throw_failure(ErrorCode::kBadRequest,
                    "invalid --etcd-flag {}: the coordinator manages etcd's files, in --data-dir", flag);
    }
  }
}

SupervisorOptions complete_supervisor_options(SupervisorOptions options) {
  check_tls_files(options.tls);
  check_option_values(options);
  constexpr std::string_view kTlsFlags = "--tls-ca-file, --tls-cert-file and --tls-key-file";
  check_listen_address("--listen", options.listen_address, options.uses_tls(), kTlsFlags);
  check_listen_address("--peer-listen", options.peer_listen_address, options.uses_tls(), kTlsFlags);
  if (options.advertised_url.empty())
    options.advertised_url = options.make_url(make_advertised_address(options.listen_address));
  if (options.advertised_peer_address.empty()) {
    options.advertised_peer_address = make_advertised_address(options.peer_listen_address);
  }
  parse_base_url(options.advertised_url);
  return options;
}

void add_coordinator_options(CLI::App& command, SupervisorOptions& options) {
  command.add_option("--name", options.name, "Name of the member; a replacement keeps it")->required();
  add_cluster_id_option(command, options.cluster_id)->required();
  command.add_option("--data-dir", options.data_directory, "Directory of this member's data")->required();
  command.add_option("--listen", options.listen_address, "IP:port for nodes")->capture_default_str();
  command.add_option("--advertise-url", options.advertised_url, "URL at which nodes reach this member");
  command.add_option("--peer-listen", options.peer_listen_address, "IP:port for other members")->capture_default_str();
  command.add_option("--peer-advertise", options.advertised_peer_address, "host:port that other members dial");
  add_list_option(command, "--store-endpoints", options.endpoints, "URLs of all members, this one included")
      ->required();
  command.add_option("--generation", options.generation, "Raised by `cluster replace-coordinator`");
  command.add_option("--tls-ca-file", options.tls.ca_file, "The cluster's certificate authority");
  command.add_option("--tls-cert-file", options.tls.certificate_file, "This member's certificate");
  command.add_option("--tls-key-file", options.tls.key_file, "Its private key");
  command.add_option("--etcd-program", options.etcd_program, "The etcd executable")->capture_default_str();
  command.add_option("--etcd-threads", options.etcd_thread_count, "Cores that etcd may use")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_option("--etcd-flag", options.etcd_flags,
                     "Passed to etcd, as in --etcd-flag=--log-level=info. Repeatable");
}

}  // namespace

void check_coordinator_setting(const std::string& key, const std::string& value) {
  SupervisorOptions options{.name = "coordinator", .advertised_url = "http://localhost"};
  CLI::App command;
  add_coordinator_options(command, options);
  apply_config_value(command, key, value);
  check_option_values(options);
  check_process_addresses(options.listen_address, options.peer_listen_address, options.advertised_url,
                          options.advertised_peer_address);
  // It is copied into the store_endpoints of every process, so it has no default here.
  parse_base_url(options.advertised_url);
}

void register_coordinator_command(CLI::App& parent) {
  const auto options = std::make_shared<SupervisorOptions>();
  CLI::App& command = *parent.add_subcommand("coordinator", "Run and supervise one member of the coordination store");
  add_config_option(command);
  add_coordinator_options(command, *options);
  set_command_action(command, [options] {
    EventLoop loop;
    run_supervisor(loop, complete_supervisor_options(*options));
    return ExitCode::kSuccess;
  });
}

}  // namespace wintrail
