#pragma once

namespace wintrail {

// Runs the subcommand that the arguments of main select, prints any error, and returns an ExitCode.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace wintrail
