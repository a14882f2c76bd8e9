// The syntax tree of a Go template. Variables are numbered, and so is the dot inside `with` and `range`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "query/template/template_functions.h"

namespace wintrail {

struct TemplateExpression {
  enum class Kind : uint8_t { kConstant, kLabel, kAllLabels, kVariable, kMember, kCall };

  Kind kind = Kind::kConstant;
  TemplateValue value;  // The constant, or the name of the label or member.
  size_t variable = 0;
  const TemplateFunction* function = nullptr;
  std::vector<TemplateExpression> operands;  // The arguments, or the map that has the member.
};

struct TemplateStatement {
  enum class Kind : uint8_t { kPrint, kAssign, kIf, kRange, kBreak, kContinue };

  Kind kind = Kind::kPrint;
  TemplateExpression expression;
  // These take the expression's value, or in kRange each element and its key.
  std::vector<size_t> variables;
  std::optional<size_t> key_variable;
  std::vector<TemplateStatement> body;
  std::vector<TemplateStatement> else_body;
};

struct TemplateSyntax {
  std::vector<TemplateStatement> statements;
  size_t variable_count = 0;
  std::vector<std::string> label_names;
  bool reads_all_labels = false;
  bool reads_clock = false;
  bool reads_line = false;  // Its text or its timestamp.
};

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded. With `has_root_value`, the dot and `$` are variable
// 0 instead of the labels. `extra_functions` hide the common ones of the same names.
TemplateSyntax parse_template(std::string_view source, bool has_root_value = false,
                              std::span<const TemplateFunction> extra_functions = {});
// For a template that has a root value. `line` gives the dialect, the limits and the context of functions. Throws
// Failure.
std::string expand_template(const TemplateSyntax& syntax, LogLine& line, const TemplateValue& root);

}  // namespace wintrail
