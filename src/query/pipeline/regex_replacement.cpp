#include "query/pipeline/regex_replacement.h"

#include <absl/strings/numbers.h>

#include "common/result.h"

namespace wintrail {
namespace {

constexpr size_t kMaxOutputBytes = size_t{64} << 20;

}  // namespace

void append_replacement(std::string& output, re2::StringPiece replacement, const RE2& regex,
                        std::span<const re2::StringPiece> groups) {
  static const re2::LazyRE2 kReference = {R"(\$(\w+|\{\w+\}))"};
  while (!replacement.empty()) {
    if (output.size() > kMaxOutputBytes)
      throw_failure(ErrorCode::kLimitExceeded, "a replacement yields more than {} bytes", kMaxOutputBytes);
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
    if (index < groups.size()) output.append(groups[index].begin(), groups[index].end());
  }
}

}  // namespace wintrail
