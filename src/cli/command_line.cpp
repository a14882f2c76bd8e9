#include "cli/command_line.h"

#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <span>

#include "cli/commands.h"
#include "cli/terminal.h"
#include "server/responses.h"

namespace wintrail {
namespace {

ExitCode get_exit_code(ErrorCode code) {
  switch (get_http_status(code)) {
    case 400:
    case 404:
    case 413:
      return ExitCode::kUsage;
    case 401:
    case 403:
      return ExitCode::kDenied;
    case 429:
    case 503:
      return ExitCode::kUnavailable;
    default:
      return ExitCode::kFailure;
  }
}

ExitCode report_failure(const Error& error) {
  const bool lacks_token = error.code == ErrorCode::kUnauthorized;
  print_diagnostic(error.message + (lacks_token ? "\nSet WINTRAIL_TOKEN, or pass --token-file." : ""));
  return get_exit_code(error.code);
}

ExitCode report_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string path = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += ' ' + command->get_name();
  }
  const bool lacks_subcommand = command->get_require_subcommand_min() > 0;
  const std::vector<std::string> unknown_arguments = command->remaining();
  if (lacks_subcommand && unknown_arguments.empty()) {
    std::cerr << app.help();
  } else {
    const std::string message =
        unknown_arguments.empty() ? error.what() : fmt::format("unexpected argument \"{}\"", unknown_arguments.front());
    print_diagnostic(fmt::format("{}\nRun `{} --help` for usage.", message, path));
  }
  return ExitCode::kUsage;
}

bool has_option(const CLI::App& app, const std::string& name) {
  return app.get_option_no_throw(name) != nullptr ||
         std::ranges::any_of(app.get_subcommands({}),
                             [&](const CLI::App* command) { return has_option(*command, name); });
}

// Such a value comes from an unset shell variable. CLI11 would read `--flag=` as `--flag`, and take the next argument.
void refuse_empty_values(const CLI::App& app, std::span<const char* const> arguments) {
  std::string previous;
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    const std::string name = argument.empty() ? previous : std::string(argument.substr(0, argument.size() - 1));
    // Without a value, these would switch off a protection, or select the newest backup.
    if (argument.empty()
            ? name == "--token-file" || name == "--idempotency-key" || name == "--backup" || name == "--restore-backup"
            : argument.starts_with("--") && argument.ends_with('=') && has_option(app, name)) {
      throw_failure(ErrorCode::kBadRequest, "{} has an empty value", name);
    }
    previous = argument;
  }
}

// A socket or file would otherwise take the number of a closed standard stream. Reading standard input still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_WRONLY);
  }
}

// A server installs its handler only after it has read its files. SignalWatcher then receives the pending signal.
void defer_reload_signal(std::string_view command) {
  if (command != "node" && command != "coordinator") return;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  reserve_standard_descriptors();
  if (argument_count > 1) defer_reload_signal(arguments[1]);
  spdlog::set_default_logger(spdlog::stderr_color_mt("wintrail"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);

  CLI::App app("Wintrail, a replicated log store", "wintrail");
  app.set_version_flag("--version", "wintrail " WINTRAIL_VERSION);
  app.get_formatter()->column_width(42);
  register_client_commands(app);
  register_cluster_commands(app);
  register_coordinator_command(app);
  register_node_command(app);
  register_completion_command(app);
  parse_integers_as_decimal(app);
  app.require_subcommand(1);
  try {
    refuse_empty_values(app, std::span(arguments, argument_count).subspan(1));
    app.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? app.exit(error) : static_cast<int>(report_usage_error(app, error));
  } catch (const Failure& failure) {
    return static_cast<int>(report_failure(failure.get_error()));
  } catch (const std::exception& exception) {
    return static_cast<int>(report_failure({ErrorCode::kInternal, exception.what()}));
  }
}

}  // namespace wintrail
