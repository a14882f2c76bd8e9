// `wintrail admin delete` and `wintrail admin deletions`. Actions throw Failure.
#pragma once

#include <optional>

#include "cli/api_client.h"
#include "cli/commands.h"

namespace wintrail {

struct DeleteCommandOptions {
  std::string logql;
  std::vector<std::string> words;
  std::optional<std::string> start;
  std::optional<std::string> end;
  bool includes_ambiguous_escapes = false;
  bool is_confirmed = false;
  bool is_dry_run = false;
  bool waits_for_completion = false;
};

ExitCode run_delete(const ConnectionOptions& connection, const DeleteCommandOptions& options);
ExitCode run_list_deletions(const ConnectionOptions& connection, bool prints_json);

}  // namespace wintrail
