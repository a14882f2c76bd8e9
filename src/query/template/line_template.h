// A Go template of line_format or label_format. Immutable, so threads may share one.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

struct TemplateSyntax;

class LineTemplate {
 public:
  // Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
  explicit LineTemplate(std::string_view source);

  // Yields kBadRequest if the template does not apply to this line, as when it divides by zero. Throws Failure past a
  // limit.
  Result<std::string> expand_line(LogLine& line) const;

  const std::vector<std::string>& get_label_names() const;
  bool reads_all_labels() const;
  bool reads_clock() const;

 private:
  std::shared_ptr<const TemplateSyntax> syntax_;
};

}  // namespace wintrail
