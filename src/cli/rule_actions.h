// `wintrail rules check` and `wintrail rules list`.
#pragma once

#include "cli/api_client.h"
#include "cli/commands.h"

namespace wintrail {

// Each path is a rule file, or a directory for --rules-dir.
ExitCode run_check_rules(const std::vector<std::string>& paths);
ExitCode run_list_rules(const ConnectionOptions& connection, bool prints_json);

}  // namespace wintrail
