// The Go template of an alert's label or annotation: the engine of line_format, with Prometheus's data and functions.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "rules/rule.h"

namespace wintrail {

struct TemplateSyntax;

struct AlertTemplateData {
  const LabelSet& labels;
  double value = 0;
  int64_t time_ns = 0;
  const LabelSet& external_labels;
  std::string_view external_url;
};

// Immutable, so threads may share one.
class AlertTemplate {
 public:
  // Throws Failure.
  explicit AlertTemplate(std::string_view source);

  // Returns valid UTF-8. As in Prometheus, an error becomes the text, so that the alert still fires.
  std::string expand_text(const AlertTemplateData& data) const;

 private:
  std::string constant_text_;
  std::shared_ptr<const TemplateSyntax> syntax_;  // Null if the source has no action.
};

}  // namespace wintrail
