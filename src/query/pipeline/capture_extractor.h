// Finds the captures of a pattern or regexp stage in a message template or a message, without a LogLine.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "part/template_match.h"
#include "query/pipeline/line_pattern.h"

namespace re2 {
class RE2;
}  // namespace re2

namespace wintrail {

// For one thread.
class CaptureExtractor {
 public:
  // The capture of a label that the stage does not set.
  static constexpr TextRange kAbsentCapture{UINT32_MAX, UINT32_MAX};

  virtual ~CaptureExtractor() = default;

  // The labels that it extracts. Each method sets one of `captures` for each.
  const std::vector<std::string>& get_names() const { return names_; }

  // Each placeholder byte of padded `text` must stand for a variable. With `has_lines`, a line feed and any text
  // follow. Returns false unless the captures are the same bytes of the template for all of its messages.
  virtual bool match_template(std::string_view text, bool has_lines, std::span<TextRange> captures) = 0;
  // `message` must be padded. Throws what match_regex throws.
  virtual void match_message(std::string_view message, std::span<TextRange> captures) = 0;

 protected:
  std::vector<std::string> names_;
};

// These extract those of their captures that are among `names`.
std::unique_ptr<CaptureExtractor> make_pattern_extractor(LinePattern pattern, std::span<const std::string> names);
std::unique_ptr<CaptureExtractor> make_regexp_extractor(std::shared_ptr<const re2::RE2> regex,
                                                        std::span<const std::string> names);

}  // namespace wintrail
