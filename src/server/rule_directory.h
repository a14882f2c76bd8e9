// Reads DIRECTORY/TENANT/*.yaml. It blocks, so a running node calls it on a worker thread.
#pragma once

#include <filesystem>

#include "rules/rule.h"

namespace wintrail {

struct RuleDirectoryContents {
  RuleSet rule_set;
  size_t file_count = 0;
  std::vector<std::string> warnings;
};

// A file or tenant directory that is invalid or unreadable keeps its rules of `previous`, so that one team's mistake
// stops no other's rules, and no node. Throws Failure(kBadRequest) if `directory` itself cannot be listed.
RuleDirectoryContents load_rule_directory(const std::filesystem::path& directory, const RuleSet& previous = {});
// Throws Failure(kBadRequest) with a message that starts with the path.
std::vector<RulePointer> load_rule_file(const std::string& tenant, const std::filesystem::path& path);

}  // namespace wintrail
