#include "query/pipeline/line_pattern.h"

#include <re2/re2.h>

#include "common/result.h"

namespace wintrail {

LinePattern::LinePattern(std::string_view pattern) {
  static const re2::LazyRE2 kCapture = {"<([A-Za-z_][A-Za-z0-9_]*)>"};
  re2::StringPiece remainder(pattern.data(), pattern.size());
  while (!remainder.empty()) {
    std::string name;
    if (remainder[0] != '<' || !RE2::Consume(&remainder, *kCapture, &name)) {
      (captures_.empty() ? prefix_ : captures_.back().next_literal).push_back(remainder[0]);
      remainder.remove_prefix(1);
    } else if (!captures_.empty() && captures_.back().next_literal.empty()) {
      throw_failure(ErrorCode::kBadRequest, "the pattern has no literal between the captures <{}> and <{}>",
                    captures_.back().name, name);
    } else {
      captures_.push_back({std::move(name)});
    }
  }
}

std::vector<std::string_view> LinePattern::list_literals() const {
  std::vector<std::string_view> literals = {prefix_};
  for (const Capture& capture : captures_) literals.emplace_back(capture.next_literal);
  std::erase(literals, "");
  return literals;
}

}  // namespace wintrail
