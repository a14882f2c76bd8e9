// `wintrail admin usage` and `wintrail admin set-quota`.
#pragma once

#include "cli/client_actions.h"

namespace wintrail {

struct UsageCommandOptions {
  uint32_t service_count = 3;
  bool prints_json = false;
};

ExitCode run_usage(const ConnectionOptions& connection, const UsageCommandOptions& options);
ExitCode run_set_quota(const ConnectionOptions& connection, const std::string& ingest_rate);
// A setting for a misspelled tenant succeeds, and leaves the intended one as it was. Says nothing if the usage is
// unavailable.
void warn_of_unknown_tenant(const ConnectionOptions& connection);

}  // namespace wintrail
