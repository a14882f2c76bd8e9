#include "cli/commands.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <sstream>

#include "backup/transfer.h"
#include "common/result.h"
#include "common/units.h"
#include "net/socket.h"
#include "server/addresses.h"
#include "server/toml.h"

namespace wintrail {
namespace {

// Runs `parse` on the value of the option `name`, and reports its Failure as a usage error of that option.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& help,
                               std::function<void(const std::string&)> parse) {
  const auto apply_value = [name, parse = std::move(parse)](const std::string& text) {
    const Status status = capture_failure([&] { parse(text); });
    if (!status) throw CLI::ValidationError(name, status.get_error().message);
  };
  return command.add_option_function<std::string>(name, apply_value, help);
}

// A relative path in `value` is resolved against `directory`.
void add_config_value(CLI::Option& option, const toml::node& value, const std::filesystem::path& directory) {
  if (const toml::array* elements = value.as_array()) {
    for (const toml::node& element : *elements) add_config_value(option, element, directory);
  } else if (const toml::value<std::string>* text = value.as_string()) {
    const bool is_path = option.get_name().ends_with("-file") || option.get_name().ends_with("-dir");
    option.add_result(is_path && !text->get().empty() ? (directory / text->get()).string() : text->get());
  } else {
    std::ostringstream stream;
    stream << toml::node_view<const toml::node>(value);
    option.add_result(stream.str());
  }
}

// Returns null if `key` is not valid in a configuration file of `command`.
CLI::Option* find_config_option(CLI::App& command, std::string_view key) {
  std::string flag = fmt::format("--{}", CLI::detail::to_lower(std::string(key)));
  std::ranges::replace(flag, '_', '-');
  return flag == "--config" || flag == "--help" ? nullptr : command.get_option_no_throw(flag);
}

// CLI11 converts options in the order of their definition, so it has yet to convert the values added here.
void apply_config_file(CLI::App& command, const std::string& path) {
  const toml::table table = parse_toml_file(path);
  for (const auto& [key, value] : table) {
    CLI::Option* option = find_config_option(command, key.str());
    if (option == nullptr) {
      throw_failure(ErrorCode::kBadRequest, "{}:{}: unknown key \"{}\"", path, key.source().begin.line, key.str());
    }
    if (option->count() == 0) add_config_value(*option, value, std::filesystem::path(path).parent_path());
  }
}

}  // namespace

void set_command_action(CLI::App& command, std::function<ExitCode()> action) {
  command.callback([action = std::move(action)] {
    const ExitCode exit_code = action();
    if (exit_code != ExitCode::kSuccess) throw CLI::RuntimeError(static_cast<int>(exit_code));
  });
}

void add_config_option(CLI::App& command) {
  add_parsed_option(command, "--config", "TOML file whose keys are the flags below; flags override it",
                    [&command](const std::string& path) { apply_config_file(command, path); })
      ->type_name("FILE");
}

void apply_config_value(CLI::App& command, const std::string& key, const std::string& value) {
  parse_integers_as_decimal(command);
  CLI::Option* option = find_config_option(command, key);
  if (option == nullptr) throw_failure(ErrorCode::kBadRequest, "unknown key \"{}\"", key);
  if (option->get_required() && value.empty()) {
    throw_failure(ErrorCode::kBadRequest, "{} must not be empty", option->get_name());
  }
  // The conversion of log_level applies it to this process.
  const absl::Cleanup restore_log_level = [level = spdlog::get_level()] { spdlog::set_level(level); };
  try {
    option->add_result(value)->run_callback();
  } catch (const CLI::Error& error) {
    throw_failure(ErrorCode::kBadRequest, "{}", error.what());
  }
}

void check_process_addresses(const std::string& listen_address, const std::string& peer_listen_address,
                             const std::string& advertised_url, const std::string& advertised_peer_address) {
  parse_host_and_port(listen_address);
  parse_host_and_port(peer_listen_address);
  if (!advertised_url.empty()) parse_base_url(advertised_url);
  if (advertised_peer_address.empty()) return;
  check_address_syntax("--peer-advertise", advertised_peer_address);
  parse_host_and_port(advertised_peer_address);
}

void parse_integers_as_decimal(CLI::App& app) {
  const auto remove_leading_zeros = [](std::string text) {
    RE2::Replace(&text, R"(^(\s*[-+]?)0+(\d))", R"(\1\2)");
    return text;
  };
  for (CLI::Option* option : app.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) option->transform(remove_leading_zeros);
  }
  for (CLI::App* command : app.get_subcommands({})) parse_integers_as_decimal(*command);
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help) {
  return add_parsed_option(command, name, help, [&value](const std::string& text) { value = parse_duration(text); })
      ->type_name("DURATION")
      ->default_str(format_duration(value));
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value, const std::string& help) {
  constexpr uint64_t kMebibyte = 1 << 20;
  return add_parsed_option(command, name, help, [&value](const std::string& text) { value = parse_byte_count(text); })
      ->type_name("SIZE")
      ->default_str(value % kMebibyte == 0 ? fmt::format("{} MiB", value / kMebibyte) : format_byte_count(value));
}

CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                             const std::string& help) {
  const auto strip_spaces = [](const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); };
  return command.add_option(name, values, help)->delimiter(',')->transform(strip_spaces);
}

void add_transfer_options(CLI::App& command, TransferOptions& options) {
  add_size_option(command, "--bandwidth", options.bytes_per_second, "Bytes per second in all; 0 for no limit");
  command.add_option("--concurrency", options.concurrency, "Files in flight")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_duration_option(command, "--retry-timeout", options.retry_timeout, "How long to retry without progress");
}

CLI::Option* add_cluster_id_option(CLI::App& command, ClusterId& value) {
  const auto parse_id = [&value](const std::string& text) {
    if (!absl::SimpleHexAtoi(text, &value.value)) {
      throw_failure(ErrorCode::kBadRequest, "invalid cluster id \"{}\": expected up to 16 hexadecimal digits", text);
    }
  };
  return add_parsed_option(command, "--cluster-id", "The id that `wintrail cluster init` generated", parse_id)
      ->type_name("HEX");
}

}  // namespace wintrail
