// The options and actions of the client commands, as docs/cli.md describes them. Actions throw Failure.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/api_client.h"
#include "cli/commands.h"
#include "cli/line_printer.h"
#include "ingest/insert_request.h"
#include "ingest/record_framer.h"

namespace wintrail {

struct InsertCommandOptions {
  std::vector<std::string> paths;
  DecodeParameters decoding;
  InputFormat format = InputFormat::kAuto;
  std::string idempotency_key;  // Random if empty.
  // If not 0: an earlier run under the key has started this long ago.
  Duration retry_age{};
  std::string save_directory;  // get_default_save_directory() if empty.
  uint64_t batch_bytes = uint64_t{8} << 20;
  uint32_t concurrency = 8;
  Duration flush_interval = 250ms;
  Duration stop_timeout = 3s;
  RetryPolicy retry_policy{.retry_timeout = 2min};
  bool is_quiet = false;
  bool prints_json = false;
};

// What `query` and `tail` share.
struct SearchOptions {
  std::string logql = "{}";
  std::vector<std::string> words;
  std::string since;
  OutputFormat format = OutputFormat::kAuto;
  ColorMode color = ColorMode::kAuto;
};

struct QueryCommandOptions {
  SearchOptions search;
  std::string start;
  std::string end;
  std::string step;
  std::string min_positions;
  uint64_t limit = 100;  // 0: every line.
  bool is_forward = false;
  uint32_t before_count = 0;
  uint32_t after_count = 0;
  bool allows_stale = false;
  bool allows_partial = false;
  bool shows_provenance = false;
};

struct TailCommandOptions {
  SearchOptions search;
  uint64_t initial_line_count = 10;
};

struct StatusCommandOptions {
  bool lists_everything = false;
  bool prints_json = false;
  ColorMode color = ColorMode::kAuto;
};

struct RetentionCommandOptions {
  std::string retention;
  bool is_confirmed = false;
};

struct TieringCommandOptions {
  std::string location;
  std::string age = "6h";
  bool is_confirmed = false;
};

ExitCode run_insert(const ConnectionOptions& connection, const InsertCommandOptions& options);
ExitCode run_query(const ConnectionOptions& connection, const QueryCommandOptions& options);
ExitCode run_tail(const ConnectionOptions& connection, const TailCommandOptions& options);
ExitCode run_status(const ConnectionOptions& connection, const StatusCommandOptions& options);
ExitCode run_set_retention(const ConnectionOptions& connection, const RetentionCommandOptions& options);
ExitCode run_set_tiering(const ConnectionOptions& connection, const TieringCommandOptions& options);
ExitCode run_resume_collection(const ConnectionOptions& connection, bool is_confirmed);
// Prints the lines of `tenant` in the part files at `paths` as NDJSON.
ExitCode run_export_quarantine(const std::vector<std::string>& paths, const std::string& tenant);
// Posts to /api/v1/admin/`operation`, and prints `confirmation` on success.
ExitCode run_admin(const ConnectionOptions& connection, const std::string& operation, const NameValuePairs& parameters,
                   const std::string& confirmation);
// The same, with the cluster's present state as the precondition of every attempt.
ExitCode run_conditional_admin(const ConnectionOptions& connection, const std::string& operation,
                               NameValuePairs parameters, const std::string& confirmation);

}  // namespace wintrail
