// RE2's max_mem covers neither its parser nor its captures, and no match can be interrupted. These bound all three
// beforehand, and throw Failure(kLimitExceeded).
#pragma once

#include <re2/re2.h>

#include <span>
#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// While it exists, its thread starts no match that may end over a second after the query's deadline. A match that would
// fit the whole `timeout` throws Failure(kTimeout) instead, because the text is not to blame.
class MatchDeadline {
 public:
  MatchDeadline(Duration remaining_time, Duration timeout);
  MatchDeadline(const MatchDeadline&) = delete;
  MatchDeadline& operator=(const MatchDeadline&) = delete;
  ~MatchDeadline();
};

void check_expression_size(const std::string& expression);

// `group_count` includes the whole match.
void check_capture_size(const RE2& regex, size_t group_count);

// RE2::Match from `offset` to the end of `text`, under the thread's WorkGuard.
bool match_regex(const RE2& regex, std::string_view text, RE2::Anchor anchor, std::span<re2::StringPiece> groups = {},
                 size_t offset = 0);

}  // namespace wintrail
