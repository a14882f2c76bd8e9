#include <re2/re2.h>

#include "query/pipeline/predicates.h"
#include "query/pipeline/regex_limits.h"
#include "query/pipeline/regex_replacement.h"
#include "query/template/template_functions.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;
using Groups = std::vector<re2::StringPiece>;

constexpr size_t kMaxCachedRegexCount = 16;

// An expression is an argument, so it may differ from line to line. The result is valid until the next call.
const RE2& get_cached_regex(const std::string& expression) {
  thread_local std::map<std::string, std::shared_ptr<const RE2>> regexes;
  if (const auto cached = regexes.find(expression); cached != regexes.end()) return *cached->second;
  if (regexes.size() == kMaxCachedRegexCount) regexes.clear();
  // Compiling may take many milliseconds.
  WorkGuard::check_work();
  return *regexes.emplace(expression, RegexCompiler().compile_regex(expression, /*dot_matches_newline=*/false))
              .first->second;
}

// Calls visit(groups) for each match, except for an empty one right after another.
template <class Visitor>
void visit_matches(const RE2& regex, const std::string& text, bool needs_captures, Visitor visit) {
  Groups groups(needs_captures ? regex.NumberOfCapturingGroups() + 1 : 1);
  check_capture_size(regex, groups.size());
  size_t previous_end = SIZE_MAX;
  size_t offset = 0;
  while (offset <= text.size() && match_regex(regex, text, RE2::UNANCHORED, groups, offset)) {
    const size_t end = groups[0].end() - text.data();
    if (std::exchange(previous_end, end) != end) visit(groups);
    offset = end + (groups[0].empty() ? 1 : 0);
    while (offset < text.size() && (static_cast<uint8_t>(text[offset]) & 0xc0) == 0x80) ++offset;
  }
}

template <bool kIsLiteral>
Value replace_matches(const Call& call) {
  const RE2& regex = get_cached_regex(call.get_text(0));
  const std::string& text = call.get_text(1);
  std::string result;
  const char* copied_end = text.data();
  visit_matches(regex, text, /*needs_captures=*/!kIsLiteral, [&](const Groups& groups) {
    result.append(std::exchange(copied_end, groups[0].end()), groups[0].begin());
    if (kIsLiteral) {
      result.append(call.get_text(2));
    } else {
      append_replacement(result, call.get_text(2), regex, groups);
    }
    call.check_result_size(result.size());
  });
  return result.append(copied_end, text.data() + text.size());
}

Value count_matches(const Call& call) {
  int64_t count = 0;
  visit_matches(get_cached_regex(call.get_text(0)), call.get_text(1), /*needs_captures=*/false,
                [&](const Groups&) { ++count; });
  return count;
}

constexpr TemplateFunction kFunctions[] = {
    {"regexReplaceAll", 3, 3, replace_matches<false>},
    {"regexReplaceAllLiteral", 3, 3, replace_matches<true>},
    {"count", 2, 2, count_matches},
};

}  // namespace

std::span<const TemplateFunction> list_regex_functions() { return kFunctions; }

}  // namespace wintrail
