// `wintrail patterns`, as docs/cli.md describes it.
#pragma once

#include "cli/client_actions.h"

namespace wintrail {

struct PatternCommandOptions {
  QueryCommandOptions query{.limit = 0};  // 0: the node's default.
  Duration compared_offset{};             // 0: no comparison.
  bool shows_filters = false;
  bool omits_fields = false;
};

// Throws Failure.
ExitCode run_patterns(const ConnectionOptions& connection, const PatternCommandOptions& options);

}  // namespace wintrail
