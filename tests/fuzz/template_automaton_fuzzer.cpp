#include <absl/strings/str_split.h>

#include "support/template_automaton_checks.h"

// The input is an expression and some templates, separated by zero bytes.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // RE2 takes seconds to compile some longer expressions.
  constexpr size_t kMaxExpressionBytes = 64;
  const std::vector<std::string> texts = absl::StrSplit(std::string(reinterpret_cast<const char*>(data), size), '\0');
  wintrail::SeededRandom random(size);
  if (texts[0].size() <= kMaxExpressionBytes)
    wintrail::check_template_automaton(texts[0], std::span(texts).subspan(1), random);
  return 0;
}
