// The flags of the client commands.
#include <CLI/CLI.hpp>
#include <cstdlib>
#include <map>

#include "cli/backup_actions.h"
#include "cli/client_actions.h"
#include "cli/deletion_actions.h"
#include "cli/pattern_action.h"
#include "cli/quarantine_recovery.h"
#include "cli/rule_actions.h"
#include "cli/tenant_actions.h"

namespace wintrail {
namespace {

using SharedConnection = std::shared_ptr<ConnectionOptions>;

// An unset shell variable would otherwise select the default tenant.
std::string check_tenant_name(const std::string& name) {
  return name.empty() ? "the name is empty; the default tenant is named default" : "";
}

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  const std::string group = "Connection";
  command.add_option("--url", options.urls, "Nodes, separated by commas (WINTRAIL_URL; default http://127.0.0.1:3100)")
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--token-file", options.token_file, "File that holds the token (or set WINTRAIL_TOKEN)")
      ->group(group);
  command.add_option("--tenant", options.tenant, "Tenant to read or write (WINTRAIL_TENANT)")
      ->check(check_tenant_name)
      ->group(group);
  command.add_option("--ca-file", options.ca_file, "Certificate authority to trust (WINTRAIL_CA_FILE)")->group(group);
}

CLI::App& add_client_command(CLI::App& parent, const SharedConnection& connection, const std::string& name,
                             const std::string& description) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_connection_options(command, *connection);
  return command;
}

// Any parent command can have set the flag too.
void refuse_tenant(const ConnectionOptions& connection, std::string_view command_name) {
  if (connection.tenant.empty()) return;
  throw_failure(ErrorCode::kBadRequest, "`admin {}` applies to all tenants, so it takes no --tenant", command_name);
}

// `names` is indexed by the value of Enum.
template <class Enum>
void add_enum_option(CLI::App& command, const std::string& flags, Enum& value, const std::vector<std::string>& names,
                     const std::string& help) {
  const auto set_value = [&value, names](const std::string& name) {
    value = static_cast<Enum>(std::ranges::find(names, name) - names.begin());
  };
  command.add_option_function<std::string>(flags, set_value, help)->transform(CLI::IsMember(names, CLI::ignore_case));
}

void add_color_option(CLI::App& command, ColorMode& color) {
  add_enum_option(command, "--color", color, {"auto", "always", "never"},
                  "auto: on a terminal, unless NO_COLOR is set");
}

void add_search_options(CLI::App& command, SearchOptions& options) {
  command.add_option("logql", options.logql, "LogQL, such as '{service=\"api\"} |= \"timeout\"' (default: {})");
  command
      .add_option("-w,--word", options.words, "Only lines with this whole word in the message or a field; repeatable")
      ->allow_extra_args(false);
  command.add_option("-s,--since", options.since, "Start of the range: 15m, 2d or a timestamp (default: 1h)");
  add_enum_option(command, "-o,--output", options.format, {"auto", "text", "json", "raw"},
                  "auto: text on a terminal, JSON lines in a pipe; raw: messages only");
  add_color_option(command, options.color);
}

void register_insert_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<InsertCommandOptions>();
  CLI::App& command = add_client_command(parent, connection, "insert", "Insert NDJSON or text from files or a pipe");
  DecodeParameters& decoding = options->decoding;
  command.add_option("files", options->paths, "Plain, gzip or zstd; none or - reads standard input");
  command.add_option("--service", decoding.default_service, "Service of lines that name none");
  command.add_option("--timestamp-field", decoding.timestamp_field, "Field that holds the timestamp");
  command.add_option("--service-field", decoding.service_field, "Field that holds the service");
  command.add_option("--level-field", decoding.level_field, "Field that holds the level");
  command.add_option("--message-field", decoding.message_field, "Field that holds the message");
  add_enum_option(command, "--format", options->format, {"auto", "text", "json"},
                  "text: each line is a record; json: a leading array is never text");
  command.add_option("--idempotency-key", options->idempotency_key,
                     "Repeating a command with the same key and files within an hour stores nothing twice");
  add_duration_option(command, "--retry-age", options->retry_age, "How long ago an earlier run with this key started")
      ->needs("--idempotency-key");
  command.add_option("--save-directory", options->save_directory,
                     "For batches that cannot be retried safely (default: ~/.local/state/wintrail)");
  add_size_option(command, "--batch-size", options->batch_bytes, "Size of each request");
  command.add_option("--concurrency", options->concurrency, "Requests in flight")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_duration_option(command, "--flush-interval", options->flush_interval, "How long lines from a pipe wait for more");
  add_duration_option(command, "--stop-timeout", options->stop_timeout,
                      "How long a pipe is read after SIGINT or SIGTERM");
  add_duration_option(command, "--retry-timeout", options->retry_policy.retry_timeout,
                      "How long to retry a batch; if given, also before any node has answered")
      ->each([options](const std::string&) { options->retry_policy.first_contact_timeout = Duration::max(); });
  command.add_flag("-q,--quiet", options->is_quiet, "Print only warnings and errors");
  command.add_flag("--json", options->prints_json, "Print the summary as JSON, with positions");
  set_command_action(command, [=] { return run_insert(*connection, *options); });
}

void register_query_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<QueryCommandOptions>();
  CLI::App& command = add_client_command(parent, connection, "query", "Search lines, or compute a metric");
  add_search_options(command, options->search);
  command.add_option("--start,--from", options->start, "The same as --since")->excludes("--since");
  command.add_option("--end,--to,--until", options->end, "End of the range, exclusive (default: now)");
  command.add_option("-n,--limit", options->limit, "Number of lines; 0 for all")
      ->check(CLI::Range(int64_t{0}, INT64_MAX))
      ->capture_default_str();
  command.add_flag_callback("--all", [options] { options->limit = 0; }, "Export every line")->excludes("--limit");
  command.add_flag("--forward", options->is_forward, "Oldest first, instead of newest first");
  const auto set_context = [options](uint32_t count) { options->before_count = options->after_count = count; };
  command.add_option_function<uint32_t>("-C,--context", set_context, "Lines of the same service around each match");
  command.add_option("-B,--before-context", options->before_count, "The same, only before");
  command.add_option("-A,--after-context", options->after_count, "The same, only after");
  command.add_option("--step", options->step, "Interval between the points of a metric query");
  command.add_option("--min-positions", options->min_positions, "Positions that the result must reflect: 7:1042,9:77");
  // These two get an answer while a shard lacks its quorum or all its replicas. They are off because that answer may
  // omit acknowledged lines. Use them to investigate an outage. See journal/map-lease-and-external-store.md.
  command.add_flag("--allow-stale", options->allows_stale, "Skip the freshness check");
  command.add_flag("--allow-partial", options->allows_partial, "Warn about unavailable shards instead of failing");
  command.add_flag("--provenance", options->shows_provenance, "Add _shard and _block to each line");
  command.footer(R"(Examples:
  wintrail query '{service="api", level="error"}' --since 15m
  wintrail query --word 4bf92f3577b34da6 --context 5
  wintrail query 'topk(10, sum by (service) (count_over_time({level="error"}[1h])))'
  wintrail query '{service="api"}' --since 1d --all --forward > api.ndjson)");
  set_command_action(command, [=] { return run_query(*connection, *options); });
}

void register_tail_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<TailCommandOptions>();
  CLI::App& command = add_client_command(parent, connection, "tail", "Print matching lines as they are stored");
  add_search_options(command, options->search);
  command.add_option("-n,--lines", options->initial_line_count, "Recent lines to print first")
      ->check(CLI::Range(0, 10'000))
      ->capture_default_str();
  set_command_action(command, [=] { return run_tail(*connection, *options); });
}

void register_patterns_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<PatternCommandOptions>();
  QueryCommandOptions& query = options->query;
  CLI::App& command =
      add_client_command(parent, connection, "patterns", "Group lines by pattern, or show what has changed");
  command.add_option("logql", query.search.logql, "LogQL, such as '{service=\"api\"}' (default: {})");
  command.add_option("-w,--word", query.search.words, "Only lines with this whole word; repeatable")
      ->allow_extra_args(false);
  command.add_option("-s,--since", query.search.since, "Start of the range (default: 1h, or 15m with --compare)");
  command.add_option("--start,--from", query.start, "The same as --since")->excludes("--since");
  command.add_option("--end,--to,--until", query.end, "End of the range, exclusive (default: now)");
  add_duration_option(command, "--compare", options->compared_offset, "Rank the changes against this much earlier")
      ->default_str("");
  command.add_option("-n,--limit", query.limit, "Number of patterns (default: 100), or of changes (20)")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--step", query.step, "Interval of the counts over time")->excludes("--compare");
  command.add_flag("--filters", options->shows_filters, "Also print the filter that returns each pattern's lines");
  command.add_flag("--no-fields", options->omits_fields, "Do not compare field values")->needs("--compare");
  command.add_flag("--allow-stale", query.allows_stale, "Skip the freshness check");
  command.add_flag("--allow-partial", query.allows_partial, "Warn about unavailable shards instead of failing");
  command.add_flag_callback(
      "--json", [options] { options->query.search.format = OutputFormat::kJson; },
      "Print the response of /api/v1/patterns");
  add_color_option(command, query.search.color);
  command.footer(R"(Examples:
  wintrail patterns '{service="api"}' --since 15m
  wintrail patterns '{service="api"}' --compare 1h --filters)");
  set_command_action(command, [=] { return run_patterns(*connection, *options); });
}

void register_rule_commands(CLI::App& parent, const SharedConnection& connection) {
  CLI::App& rules = add_client_command(parent, connection, "rules", "Check and list alerting and recording rules");
  rules.require_subcommand(1);
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& check = *rules.add_subcommand("check", "Validate rule files, without a cluster");
  check.add_option("path", *paths, "Rule files, or directories for --rules-dir")->required();
  set_command_action(check, [=] { return run_check_rules(*paths); });

  const auto prints_json = std::make_shared<bool>();
  CLI::App& list = add_client_command(rules, connection, "list", "Show the tenant's rules, their health and alerts");
  list.add_flag("--json", *prints_json, "Print the response of /prometheus/api/v1/rules");
  set_command_action(list, [=] { return run_list_rules(*connection, *prints_json); });
}

void register_status_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<StatusCommandOptions>();
  CLI::App& command =
      add_client_command(parent, connection, "status", "Show the health of nodes, shards and the store");
  command.add_flag("--all", options->lists_everything, "List healthy nodes and shards in a large cluster too");
  command.add_flag("--json", options->prints_json, "Print the response of /api/v1/status");
  add_color_option(command, options->color);
  set_command_action(command, [=] { return run_status(*connection, *options); });
}

void register_retention_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<RetentionCommandOptions>();
  CLI::App& command =
      add_client_command(parent, connection, "set-retention",
                         "Change how long lines are kept, in the cluster or with --tenant for one tenant");
  command
      .add_option("duration", options->retention,
                  "From the time of a line's insert, such as 30d; `default` returns a tenant to the cluster's")
      ->required();
  command.add_flag("-y,--yes", options->is_confirmed, "Shorten the retention without asking");
  set_command_action(command, [=] { return run_set_retention(*connection, *options); });
}

void register_tenant_commands(CLI::App& parent, const SharedConnection& connection) {
  const auto rate = std::make_shared<std::string>();
  // A quota keeps one tenant from filling the disks. There is none by default because it refuses lines that the cluster
  // could store. Set one for each tenant of a shared cluster. See journal/ingest-quotas.md.
  CLI::App& quota = add_client_command(parent, connection, "set-quota", "Limit what the --tenant may send");
  quota.add_option("--ingest-rate", *rate, "Bytes a second across the cluster, such as 50MB, or unlimited")->required();
  set_command_action(quota, [=] { return run_set_quota(*connection, *rate); });

  const auto options = std::make_shared<UsageCommandOptions>();
  CLI::App& usage = add_client_command(parent, connection, "usage", "List what each tenant has sent and stores");
  usage.add_option("--services", options->service_count, "How many of each tenant's largest services to list")
      ->capture_default_str();
  usage.add_flag("--json", options->prints_json, "Print the API's response, with exact numbers");
  set_command_action(usage, [=] { return run_usage(*connection, *options); });
}

// Tiering shrinks an old part on each local disk to a stub, which also shortens rebuilds. It is off because it needs a
// bucket, and old lines read slower. Use it when the retention outgrows the disks. See journal/tiered-storage.md.
void register_tiering_command(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<TieringCommandOptions>();
  CLI::App& command = add_client_command(parent, connection, "set-tiering", "Move older lines to object storage");
  command.add_option("location", options->location, "s3://BUCKET/PREFIX, or file:///DIRECTORY that all nodes share")
      ->required();
  command.add_option("--after", options->age, "From the time of a line's insert")->capture_default_str();
  command.add_flag("-y,--yes", options->is_confirmed, "Accept an age under 2h without asking");
  set_command_action(command, [=] {
    refuse_tenant(*connection, "set-tiering");
    return run_set_tiering(*connection, *options);
  });
  CLI::App& resume =
      add_client_command(parent, connection, "resume-collection", "Delete obsolete objects again after a give-up");
  resume.add_flag("-y,--yes", options->is_confirmed, "State that every given-up disk has returned or is erased");
  set_command_action(resume, [=] {
    refuse_tenant(*connection, "resume-collection");
    return run_resume_collection(*connection, options->is_confirmed);
  });
}

void register_backup_commands(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<BackupCommandOptions>();
  CLI::App& backup = add_client_command(parent, connection, "backup", "Copy the cluster to a directory or S3");
  CLI::App& list = *parent.add_subcommand("list-backups", "List the backups at a location");
  CLI::App& verify = *parent.add_subcommand("verify-backup", "Read a whole backup, and check its checksums");
  for (CLI::App* command : {&backup, &list, &verify}) {
    command->add_option("location", options->location, "A directory, or s3://BUCKET/PREFIX")->required();
    if (command != &list) add_transfer_options(*command, options->transfer);
    if (command != &verify) command->add_flag("--json", options->prints_json, "Print JSON, with positions");
  }
  // It repairs files that were damaged at the location. It is off because it reads every reused file, whereas a backup
  // otherwise transfers only new ones. Use it periodically, and when verify-backup fails. See journal/backup.md.
  backup.add_flag("--verify", options->verifies_reused_files,
                  "Read the files of earlier backups, and replace damaged ones");
  backup.add_option("--keep", options->kept_count, "Afterwards, remove all but this many backups")
      ->check(CLI::Range(1, 1'000'000));
  backup.add_flag("-y,--yes", options->is_confirmed, "Remove them without asking");
  verify.add_option("--backup", options->backup_number, "Its number (default: the newest)");
  set_command_action(backup, [=] {
    refuse_tenant(*connection, "backup");
    return run_backup(*connection, *options);
  });
  set_command_action(list, [=] { return run_list_backups(*options); });
  set_command_action(verify, [=] { return run_verify_backup(*options); });
}

void register_deletion_commands(CLI::App& parent, const SharedConnection& connection) {
  const auto options = std::make_shared<DeleteCommandOptions>();
  CLI::App& command = add_client_command(parent, connection, "delete", "Delete the lines that match a filter");
  command.add_option("logql", options->logql, "LogQL, such as '{service=\"api\"} |= \"hunter2\"'")->required();
  command
      .add_option("-w,--word", options->words, "Only lines with this whole word in the message or a field; repeatable")
      ->allow_extra_args(false);
  // It is off because it may delete lines that lack the word, which cannot be undone. Use it when a secret must be gone
  // even at that price. See journal/bugs/bug-word-in-embedded-json.md.
  command.add_flag("--ambiguous-escapes", options->includes_ambiguous_escapes,
                   "Also delete lines whose --word follows what may be an escape or a literal backslash");
  command.add_option_function<std::string>(
      "--start,--since,--from", [=](const std::string& text) { options->start = text; },
      "Start of the range: 15m, 2d or a timestamp (default: unlimited)");
  command.add_option_function<std::string>(
      "--end,--to,--until", [=](const std::string& text) { options->end = text; },
      "End of the range, exclusive (default: unlimited)");
  command.add_flag("--dry-run", options->is_dry_run, "Only count the lines");
  command.add_flag("-y,--yes", options->is_confirmed, "Delete without asking");
  command.add_flag("--wait", options->waits_for_completion, "Return only when no file holds the lines");
  set_command_action(command, [=] { return run_delete(*connection, *options); });

  const auto prints_json = std::make_shared<bool>();
  CLI::App& list = add_client_command(parent, connection, "deletions", "Show the progress of the tenant's deletions");
  list.add_flag("--json", *prints_json, "Print the response of /api/v1/admin/deletions");
  set_command_action(list, [=] { return run_list_deletions(*connection, *prints_json); });
}

struct AdminOperation {
  std::string path;  // Its last segment names the command.
  std::vector<std::string> node_parameters;
  std::string description;
  std::string confirmation;
};

CLI::App& add_admin_command(CLI::App& parent, const SharedConnection& connection, const AdminOperation& operation,
                            const std::shared_ptr<NameValuePairs>& parameters) {
  const std::string name = operation.path.substr(operation.path.rfind('/') + 1);
  CLI::App& command = add_client_command(parent, connection, name, operation.description);
  for (const std::string& parameter : operation.node_parameters) {
    const auto add_parameter = [=](const std::string& node) { parameters->emplace_back(parameter, node); };
    command.add_option_function<std::string>(parameter, add_parameter, "The name of a node")->required();
  }
  set_command_action(command, [=] {
    // The other operations destroy nothing, and neither does restore-log without its flags.
    const bool is_conditional = !operation.node_parameters.empty() || (name == "restore-log" && !parameters->empty());
    return is_conditional ? run_conditional_admin(*connection, operation.path, *parameters, operation.confirmation)
                          : run_admin(*connection, operation.path, *parameters, operation.confirmation);
  });
  return command;
}

void register_quarantine_commands(CLI::App& admin, const SharedConnection& connection) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& quarantine = *admin.add_subcommand("export-quarantine", "Print the lines of quarantined blocks as NDJSON");
  quarantine.add_option("files", *paths, "Files in a node's quarantine directory")->required();
  quarantine.add_option("--tenant", connection->tenant, "Tenant whose lines are printed");
  set_command_action(quarantine, [=] { return run_export_quarantine(*paths, connection->tenant); });

  const auto options = std::make_shared<RecoverQuarantineOptions>();
  CLI::App& recover = add_client_command(admin, connection, "recover-quarantine",
                                         "Insert the lines of quarantined blocks that the cluster lacks");
  recover.add_option("files", options->paths, "Files in a node's quarantine directory")->required();
  // It recovers lines that a deletion may not have matched. It is off because it may revive those that one did. Use it
  // after reading the lines, or repeat the deletion afterwards. See journal/recover-quarantine.md.
  recover.add_flag("--include-possibly-deleted", options->includes_possibly_deleted,
                   "Also insert the lines in the tenant and time range of a deletion");
  recover.add_flag("--dry-run", options->is_dry_run, "Only show which lines are absent");
  recover.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
  set_command_action(recover, [=] {
    refuse_tenant(*connection, "recover-quarantine");
    return run_recover_quarantine(*connection, *options);
  });
}

void register_admin_commands(CLI::App& parent, const SharedConnection& connection) {
  const auto parameters = std::make_shared<NameValuePairs>();
  const auto add_operation = [&](CLI::App& group, const AdminOperation& operation) -> CLI::App& {
    return add_admin_command(group, connection, operation, parameters);
  };
  const std::string moving = "Replicas move in the background; `wintrail status` shows the progress.";
  CLI::App& admin = *add_client_command(parent, connection, "admin", "Change the cluster").require_subcommand(1);
  register_retention_command(admin, connection);
  register_tenant_commands(admin, connection);
  register_tiering_command(admin, connection);
  register_backup_commands(admin, connection);
  register_deletion_commands(admin, connection);
  add_operation(admin, {"replace-node", {"old", "new"}, "Move one node's replicas to another", moving});
  add_operation(admin, {"drain", {"node"}, "Move all replicas off a node", moving});
  add_operation(admin, {"undrain", {"node"}, "Let a drained node hold replicas again", "The node is active."});
  add_operation(admin, {"remove-node", {"node"}, "Remove a drained node from the cluster", "The node is removed."});
  add_operation(admin, {"rebalance", {}, "Spread replicas evenly over the nodes", moving});
  CLI::App& grow = add_operation(
      admin, {"add-shards", {}, "Add shards, and route new lines over all of them", "New lines go to all shards."});
  const auto add_count_option = [&](const std::string& flag, const std::string& parameter,
                                    const std::string& description) {
    return grow.add_option_function<uint32_t>(
        flag, [=](uint32_t count) { parameters->emplace_back(parameter, std::to_string(count)); }, description);
  };
  add_count_option("--total", "total", "The number of shards, with those that exist")->required();
  add_count_option("--shards-per-group", "shards_per_group",
                   "How many shards share a service's lines (default: unchanged)");
  CLI::App& restore = add_operation(admin, {"restore-log",
                                            {},
                                            "Rewrite a wiped or rolled-back store from the replicas",
                                            "The store agrees with the replicas."});
  restore
      .add_option_function<std::vector<std::string>>(
          "--give-up",
          [=](const std::vector<std::string>& names) {
            for (const std::string& name : names) parameters->emplace_back("give_up", name);
          },
          "Continue without this machine or node, and without the lines that only it holds")
      ->type_name("MACHINE");
  restore
      .add_option_function<std::vector<std::string>>(
          "--keep-lineage",
          [=](const std::vector<std::string>& ids) {
            for (const std::string& id : ids) parameters->emplace_back("keep_lineage", id);
          },
          "Keep this history where give-ups have left several; the refusal lists them")
      ->type_name("ID");
  // It reopens a shard that has lost two replicas. It is off because only the operator knows that their disks are gone.
  // Use it once they are. See journal/store-rollback.md.
  restore.add_flag_callback(
      "--allow-data-loss", [=] { parameters->emplace_back("allow_data_loss", "true"); },
      "Restore a shard from a single replica, which may lack acknowledged lines");
  register_quarantine_commands(admin, connection);
  CLI::App& merges = *admin.add_subcommand("merges", "Pause or resume merges")->require_subcommand(1);
  add_operation(merges, {"merges/pause", {}, "Start no more merges", "Merges are paused."});
  add_operation(merges, {"merges/resume", {}, "Start merges again", "Merges are running."});
}

}  // namespace

void register_client_commands(CLI::App& parent) {
  const auto connection = std::make_shared<ConnectionOptions>();
  add_connection_options(parent, *connection);
  register_insert_command(parent, connection);
  register_query_command(parent, connection);
  register_tail_command(parent, connection);
  register_patterns_command(parent, connection);
  register_rule_commands(parent, connection);
  register_status_command(parent, connection);
  register_admin_commands(parent, connection);
}

}  // namespace wintrail
