#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "query/pipeline/text_search.h"
#include "query/work_guard.h"

namespace wintrail {

// A pattern such as `<ip> - <_> "<method> <_>`, in which each capture extends to the next literal.
class LinePattern {
 public:
  struct Capture {
    std::string name;  // "_" for an unnamed capture.
    std::string next_literal;
  };

  // Throws Failure(kBadRequest).
  explicit LinePattern(std::string_view pattern);

  const std::vector<Capture>& get_captures() const { return captures_; }
  // The non-empty ones.
  std::vector<std::string_view> list_literals() const;

  // Drops the captures after the first `count`, which match as before.
  void keep_captures(size_t count) { captures_.resize(count); }

  // Calls visit(capture, value) for each capture until a literal is missing; the capture before that literal takes
  // the rest of the text. Returns true if the whole pattern matched the whole text, with no empty capture.
  template <class Visitor>
  bool match_text(std::string_view text, Visitor visit) const {
    if (!text.starts_with(prefix_)) return false;
    text.remove_prefix(prefix_.size());
    bool has_empty_capture = false;
    for (const Capture& capture : captures_) {
      const std::string& literal = capture.next_literal;
      const size_t length = literal.empty()       ? text.size()
                            : literal.size() == 1 ? text.find(literal[0])
                                                  : find_substring(text, literal);
      visit(capture, text.substr(0, length));
      if (length == std::string_view::npos) return false;
      has_empty_capture |= length == 0;
      text.remove_prefix(length + literal.size());
    }
    return text.empty() && !has_empty_capture;
  }

  // The test of a line filter, in which a leading literal may start anywhere in `text`, as in Loki.
  bool matches_line(std::string_view text) const {
    WorkGuard::count_work(text.size() + 1);
    const size_t offset = find_substring(text, prefix_);
    return offset != std::string_view::npos && match_text(text.substr(offset), [](const Capture&, std::string_view) {});
  }

 private:
  std::string prefix_;
  std::vector<Capture> captures_;
};

}  // namespace wintrail
