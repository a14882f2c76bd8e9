#include "query/pipeline/regex_replacement.h"

#include <absl/strings/numbers.h>

#include "common/result.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// The output as it grows, and the caller's copies.
constexpr size_t kOutputMemoryFactor = 4;
constexpr size_t kElementWorkUnits = 16;

}  // namespace

void append_replacement(std::string& output, re2::StringPiece replacement, const RE2& regex,
                        std::span<const re2::StringPiece> groups) {
  static const re2::LazyRE2 kReference = {R"(\$(\w+|\{\w+\}))"};
  while (!replacement.empty()) {
    WorkGuard::count_work(kElementWorkUnits);
    std::string name;
    if (replacement[0] != '$' || !RE2::Consume(&replacement, *kReference, &name)) {
      output.push_back(replacement[0]);
      replacement.remove_prefix(replacement.starts_with("$$") ? 2 : 1);
      continue;
    }
    if (name.starts_with('{')) name = name.substr(1, name.size() - 2);
    size_t index = 0;
    if (!absl::SimpleAtoi(name, &index)) {
      const auto named = regex.NamedCapturingGroups().find(name);
      index = named == regex.NamedCapturingGroups().end() ? SIZE_MAX : named->second;
    }
    if (index >= groups.size()) continue;
    WorkGuard::reserve_bytes(kOutputMemoryFactor * (output.size() + groups[index].size()));
    output.append(groups[index].begin(), groups[index].end());
  }
}

}  // namespace wintrail
