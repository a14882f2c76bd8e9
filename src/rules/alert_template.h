// The Go template of an alert's label or annotation: the engine of line_format, with Prometheus's data and functions.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"
#include "rules/rule.h"

namespace wintrail {

struct TemplateSyntax;

// A template cannot wait. So its function `query` fails and records its text, and the caller runs that query and
// expands the template again.
struct TemplateQueries {
  static constexpr size_t kMaxCount = 100;

  std::map<std::string, Result<InstantVector>> results;
  std::set<std::string> missing_queries;
};

struct AlertTemplateData {
  const LabelSet& labels;
  double value = 0;
  int64_t time_ns = 0;
  const LabelSet& external_labels;
  std::string_view external_url;
  TemplateQueries* queries = nullptr;
};

// Immutable, so threads may share one.
class AlertTemplate {
 public:
  // Throws Failure. A label may not use `query`, whose failure would change the alert's identity and so resolve it.
  AlertTemplate(std::string_view source, bool is_label);

  // Returns valid UTF-8. As in Prometheus, an error becomes the text, so that the alert still fires.
  std::string expand_text(const AlertTemplateData& data) const;

 private:
  std::string constant_text_;
  std::shared_ptr<const TemplateSyntax> syntax_;  // Null if the source has no action.
};

}  // namespace wintrail
