// `wintrail admin recover-quarantine`, as docs/runbook.md describes it.
#pragma once

#include "cli/api_client.h"
#include "cli/commands.h"

namespace wintrail {

struct RecoverQuarantineOptions {
  std::vector<std::string> paths;
  bool includes_possibly_deleted = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
};

ExitCode run_recover_quarantine(const ConnectionOptions& connection, const RecoverQuarantineOptions& options);

}  // namespace wintrail
