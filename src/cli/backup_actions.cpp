#include "cli/backup_actions.h"

#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "backup/backup.h"
#include "cli/terminal.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "server/status_fields.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// A log file gets a line this often, where a terminal gets every report.
constexpr uint32_t kReportsPerLogLine = 10;

NodeClient make_node_client(const ConnectionOptions& connection, RetryPolicy policy) {
  struct Connection {
    explicit Connection(const ConnectionOptions& options) : client(loop, options) {}

    EventLoop loop;
    ApiClient client;
  };
  return [state = std::make_shared<Connection>(connection), policy](HttpRequest request) {
    return state->loop.run_task(state->client.send_request(std::move(request), policy));
  };
}

// Only for the progress line. Returns 0 if the token lacks the query right, which a backup does not need.
uint64_t read_cluster_bytes(const NodeClient& client) {
  const auto body = capture_failure([&] { return client({.method = "GET", .path = "/api/v1/status"}); });
  if (!body && body.get_error().code == ErrorCode::kForbidden) return 0;
  const json::value status = json::parse(*body);
  uint64_t byte_count = 0;
  for (const json::value& shard : status_fields::get_array(status, "shards")) {
    byte_count += status_fields::get_count(shard, "bytes") + status_fields::get_count(shard, "remote_bytes");
  }
  return byte_count;
}

json::object describe_backup(const BackupEntry& entry, const Manifest& manifest) {
  json::object positions;
  for (size_t shard = 0; shard < manifest.shards.size(); ++shard) {
    positions[fmt::to_string(shard)] = manifest.shards[shard].position.value;
  }
  return {{"backup", entry.number},
          {"cluster_id", fmt::format("{:016x}", manifest.cluster_id)},
          {"time", format_rfc3339(manifest.start_time_ns)},
          {"lines", manifest.count_rows()},
          {"bytes", manifest.count_bytes()},
          {"positions", std::move(positions)}};
}

std::string format_size(const Manifest& manifest) {
  return fmt::format("{} lines in {}", format_count(manifest.count_rows()), format_byte_count(manifest.count_bytes()));
}

void prune_backups(const BackupRepository& repository, const BackupResult& newest, size_t kept_count,
                   bool is_confirmed) {
  const PrunePlan plan = plan_pruning(repository, newest, kept_count);
  if (plan.backups.empty() && plan.files.empty()) return;
  uint64_t byte_count = 0;
  for (const auto& [name, file_byte_count] : plan.files) byte_count += file_byte_count;
  fmt::print(stderr, "--keep {} removes {} older backups and {} of files, irreversibly.\n", kept_count,
             plan.backups.size(), format_byte_count(byte_count));
  if (!is_confirmed && !plan.backups.empty()) require_confirmation("Remove them?");
  apply_pruning(repository, plan);
}

}  // namespace

TransferOptions add_progress_report(TransferOptions options, std::string activity) {
  options.report_progress = [activity = std::move(activity), start_time = std::chrono::steady_clock::now(),
                             report_count = 0U](const TransferProgress& progress) mutable {
    const uint64_t done_bytes = progress.copied_bytes + progress.reused_bytes;
    const double seconds = convert_to_seconds(std::chrono::steady_clock::now() - start_time);
    const std::string text = fmt::format(
        "{}: {} of {} ({} reused), {}/s", activity, format_byte_count(done_bytes),
        format_byte_count(std::max(done_bytes, progress.expected_bytes)), format_byte_count(progress.reused_bytes),
        format_byte_count(static_cast<uint64_t>(static_cast<double>(progress.copied_bytes) / seconds)));
    if (isatty(STDERR_FILENO) != 0) {
      print_progress(text);
    } else if (report_count++ % kReportsPerLogLine == 0) {
      print_diagnostic(text);
    }
  };
  return options;
}

ExitCode run_backup(const ConnectionOptions& connection, const BackupCommandOptions& options) {
  const BackupRepository repository(open_object_store(options.location), options.transfer.retry_timeout);
  BackupOptions backup{.transfer = add_progress_report(options.transfer, "backing up"),
                       .verifies_reused_files = options.verifies_reused_files,
                       .is_followed_by_pruning = options.kept_count.has_value(),
                       .cluster_client = make_node_client(
                           connection, {.attempt_timeout = 10s, .retry_timeout = options.transfer.retry_timeout}),
                       .connect_to_node = [&connection](const std::string& url) {
                         ConnectionOptions node_connection = connection;
                         node_connection.urls = {url};
                         return make_node_client(node_connection, {.attempt_timeout = 10s, .retry_timeout = 0s});
                       }};
  backup.expected_bytes = read_cluster_bytes(backup.cluster_client);
  const BackupResult result = create_backup(repository, backup);
  print_progress("");
  if (options.prints_json) {
    json::object description = describe_backup(result.entry, result.manifest);
    description["copied_bytes"] = result.progress.copied_bytes;
    write_output(json::serialize(description) + '\n');
  } else {
    write_output(fmt::format("Backup {} holds {}; {} had to be copied.\n", result.entry.number,
                             format_size(result.manifest), format_byte_count(result.progress.copied_bytes)));
  }
  if (options.kept_count) prune_backups(repository, result, *options.kept_count, options.is_confirmed);
  return ExitCode::kSuccess;
}

ExitCode run_list_backups(const BackupCommandOptions& options) {
  const BackupRepository repository(open_object_store(options.location), options.transfer.retry_timeout);
  // Refuses a location without any backup.
  repository.find_backup(std::nullopt);
  std::vector<TableRow> rows = {{{"BACKUP"}, {"TIME"}, {"SHARDS"}, {"SIZE"}}};
  json::array descriptions;
  ExitCode exit_code = ExitCode::kSuccess;
  for (const BackupEntry& entry : repository.list_backups()) {
    const auto manifest = capture_failure([&] { return repository.read_manifest(entry); });
    if (!manifest) {
      print_diagnostic(manifest.get_error().message);
      exit_code = ExitCode::kUsage;
      continue;
    }
    descriptions.push_back(describe_backup(entry, *manifest));
    rows.push_back({{fmt::to_string(entry.number)},
                    {format_rfc3339(manifest->start_time_ns).substr(0, sizeof "2027-01-08T02:37:36" - 1) + 'Z'},
                    {fmt::to_string(manifest->shards.size())},
                    {format_size(*manifest)}});
  }
  write_output(options.prints_json ? json::serialize(descriptions) + '\n'
                                   : format_table(TextStyler(ColorMode::kAuto), rows));
  return exit_code;
}

ExitCode run_verify_backup(const BackupCommandOptions& options) {
  const BackupRepository repository(open_object_store(options.location), options.transfer.retry_timeout);
  const BackupEntry entry = repository.find_backup(options.backup_number);
  const Manifest manifest = repository.read_manifest(entry);
  repository.verify_contents(manifest, add_progress_report(options.transfer, "verifying"));
  print_progress("");
  write_output(fmt::format("Backup {} is intact: {}.\n", entry.number, format_size(manifest)));
  return ExitCode::kSuccess;
}

}  // namespace wintrail
