#include "query/pipeline/regex_limits.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "query/logql/parser.h"
#include "query/pipeline/regex_analysis.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// More than the instructions of the largest program. The parser takes about as much memory for a class as for
// kUnicodeClassSize repetitions.
constexpr uint64_t kMaxExpandedSize = 250'000;
constexpr uint64_t kUnicodeClassSize = 100;

// The NFA may have a thread for each instruction, and each thread has its own groups.
constexpr uint64_t kMaxCaptureSize = uint64_t{1} << 22;

// Of the NFA, if every position of the expression matches at every byte.
constexpr uint64_t kMaxStepCount = uint64_t{1} << 30;
constexpr Duration kStepTime = 10ns;
// These are allowed at any time.
constexpr uint64_t kMinStepCount = 1s / kStepTime;
constexpr uint64_t kGroupsPerStep = 32;
constexpr uint64_t kStepsPerWorkUnit = 64;

struct MatchSize {
  uint64_t text_size = 0;
  uint64_t steps_per_byte = 0;

  uint64_t get_step_count() const { return text_size * steps_per_byte; }
};

// Set during a match that only the DFA, which is linear in the text, may run.
thread_local const MatchSize* guarded_match_size = nullptr;

// Of the thread's MatchDeadline.
thread_local std::optional<std::chrono::steady_clock::time_point> query_deadline;
thread_local uint64_t max_step_count = kMaxStepCount;

// A stage may match one expression millions of times on a long line.
uint64_t get_steps_per_byte(const RE2& regex) {
  thread_local std::optional<std::pair<std::string, uint64_t>> last_estimate;
  if (!last_estimate || last_estimate->first != regex.pattern())
    last_estimate.emplace(regex.pattern(), estimate_steps_per_byte(regex.pattern()));
  return last_estimate->second;
}

bool fits_step_limit(uint64_t step_count) {
  if (step_count <= kMinStepCount) return true;
  if (step_count > max_step_count) return false;
  return !query_deadline ||
         std::chrono::steady_clock::now() + (kStepTime * static_cast<int64_t>(step_count - kMinStepCount)) <=
             *query_deadline;
}

[[noreturn]] void throw_too_complex(const RE2& regex, MatchSize size) {
  if (size.get_step_count() <= max_step_count) {
    throw_failure(ErrorCode::kTimeout, "a match of up to {} steps may end after the query's deadline",
                  size.get_step_count());
  }
  throw_failure(ErrorCode::kLimitExceeded,
                "the regular expression `{:.100}` is too complex for a text of {} bytes: it may take more than the "
                "limit of {} steps",
                regex.pattern(), size.text_size, max_step_count);
}

// RE2 calls the first when its DFA keeps building states, and the second before it falls back to the NFA. It holds its
// locks through destructors at both points.
bool install_hooks() {
  re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset&) {
    if (guarded_match_size != nullptr) WorkGuard::check_work();
  });
  re2::hooks::SetDFASearchFailureHook([](const re2::hooks::DFASearchFailure&) {
    if (guarded_match_size != nullptr) throw_too_complex(*re2::hooks::context, *guarded_match_size);
  });
  return true;
}

}  // namespace

MatchDeadline::MatchDeadline(Duration remaining_time, Duration timeout) {
  query_deadline = std::chrono::steady_clock::now() + remaining_time;
  max_step_count = std::clamp<uint64_t>(timeout / kStepTime, kMinStepCount, kMaxStepCount);
}

MatchDeadline::~MatchDeadline() {
  query_deadline.reset();
  max_step_count = kMaxStepCount;
}

void check_expression_size(const std::string& expression) {
  if (expression.size() > logql::kMaxQueryBytes) {
    throw_failure(ErrorCode::kLimitExceeded, "a regular expression has {} bytes; the limit is {}", expression.size(),
                  logql::kMaxQueryBytes);
  }
  static const re2::LazyRE2 kExpansion = {R"(\\[pP]|\{(?:\d{1,4},)?(\d{1,4}),?\})", RE2::Latin1};
  uint64_t size = 0;
  std::string count_text;
  for (re2::StringPiece remainder(expression); RE2::FindAndConsume(&remainder, *kExpansion, &count_text);) {
    uint64_t count = 0;
    size += absl::SimpleAtoi(count_text, &count) ? count : kUnicodeClassSize;
  }
  if (size <= kMaxExpandedSize) return;
  throw_failure(ErrorCode::kLimitExceeded,
                "the repetitions and Unicode classes of a regular expression expand to {} elements; the limit is {}",
                size, kMaxExpandedSize);
}

void check_capture_size(const RE2& regex, size_t group_count) {
  if (group_count * regex.ProgramSize() <= kMaxCaptureSize) return;
  throw_failure(ErrorCode::kLimitExceeded,
                "a regular expression has {} capture groups and {} instructions; the limit of their product is {}",
                group_count - 1, regex.ProgramSize(), kMaxCaptureSize);
}

bool match_regex(const RE2& regex, std::string_view text, RE2::Anchor anchor, std::span<re2::StringPiece> groups,
                 size_t offset) {
  const auto match_groups = [&](size_t group_count) {
    return regex.Match({text.data(), text.size()}, offset, text.size(), anchor, groups.data(),
                       static_cast<int>(group_count));
  };
  const size_t text_size = text.size() - offset;
  const uint64_t program_size = regex.ProgramSize();
  const uint64_t group_factor = 1 + (groups.size() / kGroupsPerStep);
  uint64_t steps_per_byte = program_size * group_factor;
  WorkGuard::count_work((text_size + 1) * (1 + (steps_per_byte / kStepsPerWorkUnit)));
  if (groups.size() > 1) WorkGuard::reserve_bytes(groups.size() * program_size * sizeof(re2::StringPiece));
  if (!fits_step_limit(text_size * steps_per_byte))
    steps_per_byte = std::min(program_size, get_steps_per_byte(regex)) * group_factor;
  const MatchSize size{text_size, steps_per_byte};
  if (fits_step_limit(size.get_step_count())) return match_groups(groups.size());

  // Without the reverse program, RE2 skips the DFA.
  if (regex.ReverseProgramSize() < 0) throw_too_complex(regex, size);
  [[maybe_unused]] static const bool kHasHooks = install_hooks();
  guarded_match_size = &size;
  const absl::Cleanup stop_guarding = [] { guarded_match_size = nullptr; };
  if (!match_groups(std::min<size_t>(groups.size(), 1))) return false;
  if (groups.size() <= 1) return true;
  // The NFA finds the groups, within the match.
  const MatchSize match_size{groups[0].size(), steps_per_byte};
  if (!fits_step_limit(match_size.get_step_count())) throw_too_complex(regex, match_size);
  return match_groups(groups.size());
}

}  // namespace wintrail
