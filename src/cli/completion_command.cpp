// `wintrail complete -- WORD...`, which the shell completions call. It reads the command tree, so it cannot go stale.
#include <CLI/CLI.hpp>

#include "cli/commands.h"

namespace wintrail {
namespace {

// Prints the subcommands or flags that start with the last word.
void print_completions(const CLI::App& root, std::vector<std::string> words) {
  const std::string prefix = words.empty() ? "" : words.back();
  if (!words.empty()) words.pop_back();
  const CLI::App* command = &root;
  for (const std::string& word : words) {
    const auto matches = command->get_subcommands([&](const CLI::App* child) { return child->check_name(word); });
    if (!matches.empty()) command = matches.front();
  }
  const auto print_candidate = [&](const std::string& candidate) {
    if (candidate.starts_with(prefix)) fmt::print("{}\n", candidate);
  };
  for (const CLI::App* child : command->get_subcommands({})) {
    if (!child->get_group().empty()) print_candidate(child->get_name());
  }
  if (!prefix.starts_with('-')) return;
  for (const CLI::Option* option : command->get_options()) {
    for (const std::string& name : option->get_lnames()) print_candidate("--" + name);
  }
}

}  // namespace

void register_completion_command(CLI::App& parent) {
  const auto words = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *parent.add_subcommand("complete", "List completions for a shell")->group("");
  command.add_option("WORD", *words, "The words after the program's name, up to the cursor");
  set_command_action(command, [&parent, words] {
    print_completions(parent, *words);
    return ExitCode::kSuccess;
  });
}

}  // namespace wintrail
