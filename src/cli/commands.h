// The subcommands of `wintrail`. Each registers its options and an action; main parses the command line, which runs
// the selected action.
//
//   void register_example_command(CLI::App& parent) {
//     const auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = *parent.add_subcommand("example", "Do something");
//     add_duration_option(command, "--timeout", options->timeout, "How long to wait");
//     set_command_action(command, [options] { return run_example(*options); });
//   }
//
// CLI11 is slow to compile, so it is only declared here. Keep an action in another file than its registration.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace wintrail {

struct TransferOptions;

enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kUsage = 2,         // Invalid flags, configuration, query or input.
  kUnavailable = 3,   // A transient failure: retrying may succeed.
  kDenied = 4,        // Missing or insufficient credentials.
  kDegraded = 5,      // `status` only: the cluster needs attention.
  kBatchesSaved = 6,  // `insert` only: some batches were saved to files, and all others are stored.
};

// A Failure that escapes `action` is printed as "wintrail: <message>", and its ErrorCode selects the exit code.
void set_command_action(CLI::App& command, std::function<ExitCode()> action);

// Adds --config FILE, a TOML file whose keys are the long flags of `command`. Flags override it. Must be the first
// option added to `command`.
void add_config_option(CLI::App& command);
// Converts one setting of that file. Throws Failure(kBadRequest).
void apply_config_value(CLI::App& command, const std::string& key, const std::string& value);
// Throws Failure(kBadRequest) for an address or URL that cannot be parsed. The advertised ones may be empty.
void check_process_addresses(const std::string& listen_address, const std::string& peer_listen_address,
                             const std::string& advertised_url, const std::string& advertised_peer_address);
// CLI11 reads a leading zero as octal, so that `--keep 010` would keep eight backups.
void parse_integers_as_decimal(CLI::App& app);
// These show the current `value` as the default. See common/units.h for the syntax.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value, const std::string& help);
// Takes elements separated by commas, with optional spaces, and may be repeated.
CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                             const std::string& help);
// Adds --cluster-id, which takes up to 16 hexadecimal digits.
CLI::Option* add_cluster_id_option(CLI::App& command, ClusterId& value);
// Adds --bandwidth, --concurrency and --retry-timeout.
void add_transfer_options(CLI::App& command, TransferOptions& options);

// These throw Failure(kBadRequest) if the process would refuse the setting, whatever its other settings are.
void check_node_setting(const std::string& key, const std::string& value);
void check_coordinator_setting(const std::string& key, const std::string& value);

void register_cluster_commands(CLI::App& parent);
void register_coordinator_command(CLI::App& parent);
void register_completion_command(CLI::App& parent);
void register_node_command(CLI::App& parent);
void register_client_commands(CLI::App& parent);

}  // namespace wintrail
