// A Go template of line_format or label_format. Immutable, so threads may share one.
#pragma once

#include <absl/functional/function_ref.h>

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
  // The same for a template that reads_only_named_labels. `line` gives only the dialect and the limits.
  using LabelLookup = absl::FunctionRef<std::string_view(std::string_view name)>;
  Result<std::string> expand_labels(LogLine& line, LabelLookup get_value) const;

  // True if the values of get_label_names() decide the result.
  bool reads_only_named_labels() const;
  // False if expand_line never yields kBadRequest.
  bool may_fail() const;
  const std::vector<std::string>& get_label_names() const;
  bool reads_all_labels() const;
  bool reads_clock() const;

 private:
  std::shared_ptr<const TemplateSyntax> syntax_;
};

}  // namespace wintrail
