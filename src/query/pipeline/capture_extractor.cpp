#include "query/pipeline/capture_extractor.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "part/codec/text_codec.h"
#include "part/granule/message_search.h"
#include "part/granule/message_template.h"
#include "query/pipeline/capture_matcher.h"
#include "query/pipeline/regex_analysis.h"
#include "query/pipeline/template_automaton.h"

namespace wintrail {
namespace {

TextRange locate_capture(std::string_view text, std::string_view capture) {
  const auto start = static_cast<uint32_t>(capture.empty() ? 0 : capture.data() - text.data());
  return {start, static_cast<uint32_t>(start + capture.size())};
}

bool lacks_literal(std::string_view text, std::string_view literal) {
  return !literal.empty() && columnar::find_substring(text, literal, 0) == std::string_view::npos;
}

class PatternExtractor : public CaptureExtractor {
 public:
  PatternExtractor(LinePattern pattern, std::span<const std::string> names) : pattern_(std::move(pattern)) {
    for (const LinePattern::Capture& capture : pattern_.get_captures()) {
      const bool is_extracted = capture.name != "_" && std::ranges::count(names, capture.name) > 0;
      name_indexes_.push_back(is_extracted ? names_.size() : kIgnored);
      if (is_extracted) names_.push_back(capture.name);
    }
    while (!name_indexes_.empty() && name_indexes_.back() == kIgnored) name_indexes_.pop_back();
    pattern_.keep_captures(name_indexes_.size());
    for (const std::string_view literal : pattern_.list_literals()) {
      has_irregular_literal_ |=
          std::ranges::any_of(literal, columnar::is_placeholder) || literal.find('\n') != std::string_view::npos;
      may_overlap_number_ |= std::ranges::any_of(literal, absl::ascii_isdigit);
      may_overlap_hex_value_ |= columnar::find_required_literal(literal) != literal;
    }
  }

  bool match_template(std::string_view text, bool has_lines, std::span<TextRange> captures) override {
    const auto contains = [&](uint8_t byte) { return text.find(static_cast<char>(byte)) != std::string_view::npos; };
    if (has_irregular_literal_ || (may_overlap_number_ && contains(columnar::kNumberPlaceholder)) ||
        (may_overlap_hex_value_ && contains(columnar::kHexPlaceholder))) {
      return false;
    }
    return !find_captures(text, captures) || !has_lines;
  }

  void match_message(std::string_view message, std::span<TextRange> captures) override {
    find_captures(message, captures);
  }

 private:
  static constexpr size_t kIgnored = SIZE_MAX;

  // Returns true if a capture has reached the end of `text`.
  bool find_captures(std::string_view text, std::span<TextRange> captures) const {
    std::ranges::fill(captures, kAbsentCapture);
    bool has_reached_end = false;
    pattern_.match_text(text, [&](const LinePattern::Capture& capture, std::string_view value) {
      const size_t index = name_indexes_[&capture - pattern_.get_captures().data()];
      if (index != kIgnored) captures[index] = locate_capture(text, value);
      has_reached_end = value.end() == text.end();
    });
    return has_reached_end;
  }

  LinePattern pattern_;
  std::vector<size_t> name_indexes_;  // For each capture of the pattern.
  bool has_irregular_literal_ = false;
  bool may_overlap_number_ = false;
  bool may_overlap_hex_value_ = false;
};

class RegexpExtractor : public CaptureExtractor {
 public:
  RegexpExtractor(std::shared_ptr<const RE2> regex, std::span<const std::string> names) : regex_(std::move(regex)) {
    for (const auto& [index, name] : regex_->CapturingGroupNames()) {
      if (std::ranges::count(names, name) == 0) continue;
      group_indexes_.push_back(index);
      names_.push_back(name);
    }
  }

  bool match_template(std::string_view text, bool has_lines, std::span<TextRange> captures) override {
    prepare_matchers();
    if (!has_lines && lacks_literal(text, template_literal_)) return clear_captures(captures);
    return run_automaton(text, has_lines ? State::kBeforeLines : State::kEndOfText, captures);
  }

  void match_message(std::string_view message, std::span<TextRange> captures) override {
    // RE2 stops at the end of a match, whereas the automaton reads the whole text.
    constexpr size_t kMaxAutomatonBytes = 1024;
    prepare_matchers();
    clear_captures(captures);
    if (lacks_literal(message, literal_)) return;
    if (message.size() <= kMaxAutomatonBytes && !columnar::run_kernel<columnar::has_placeholder>(message) &&
        run_automaton(message, State::kEndOfText, captures)) {
      return;
    }
    const std::span<const re2::StringPiece> groups = matcher_->find_groups(message);
    for (size_t index = 0; index < captures.size() && !groups.empty(); ++index) {
      const re2::StringPiece group = groups[group_indexes_[index]];
      captures[index] = locate_capture(message, {group.data(), group.size()});
    }
  }

 private:
  using State = TemplateAutomaton::State;

  static bool clear_captures(std::span<TextRange> captures) {
    std::ranges::fill(captures, kAbsentCapture);
    return true;
  }

  // Many plans never read a row.
  void prepare_matchers() {
    if (matcher_) return;
    matcher_.emplace(regex_, group_indexes_.empty() ? 1 : group_indexes_.back() + 1);
    automaton_ = TemplateAutomaton::compile_automaton(regex_->pattern(), group_indexes_);
    const std::vector<RegexBranch> branches = analyze_regex(regex_->pattern());
    if (branches.size() != 1) return;
    for (const RequiredLiteral& literal : branches[0].literals) {
      if (!literal.ignores_case && literal.text.size() > literal_.size()) literal_ = literal.text;
    }
    template_literal_ = columnar::find_required_literal(literal_);
  }

  bool run_automaton(std::string_view text, State state, std::span<TextRange> captures) {
    if (!automaton_) return false;
    const TemplateMatch match = automaton_->find_groups(text, state, captures);
    return match == TemplateMatch::kNever ? clear_captures(captures) : match == TemplateMatch::kAlways;
  }

  std::shared_ptr<const RE2> regex_;
  std::vector<int> group_indexes_;
  std::optional<CaptureMatcher> matcher_;
  std::unique_ptr<TemplateAutomaton> automaton_;
  // What every match contains, and the part of it that no variable can overlap. Either may be empty.
  std::string literal_;
  std::string template_literal_;
};

}  // namespace

std::unique_ptr<CaptureExtractor> make_pattern_extractor(LinePattern pattern, std::span<const std::string> names) {
  return std::make_unique<PatternExtractor>(std::move(pattern), names);
}

std::unique_ptr<CaptureExtractor> make_regexp_extractor(std::shared_ptr<const RE2> regex,
                                                        std::span<const std::string> names) {
  return std::make_unique<RegexpExtractor>(std::move(regex), names);
}

}  // namespace wintrail
