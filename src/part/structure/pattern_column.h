// Evaluates one key of a granule's structured messages from its patterns and variables, without rendering a message.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "part/column.h"
#include "part/structure/variable_layout.h"
#include "part/table/table_columns.h"
#include "part/template_match.h"

namespace wintrail::columnar {

struct PatternSearch {
  std::string_view substring;
  bool ignores_ascii_case = false;
  std::span<const TemplateMatch> pattern_matches;
};

// Returns each row's template. It is called only if the result depends on them.
using RowTemplateReader = absl::FunctionRef<std::span<const uint32_t>()>;

// Results are valid until the next open_column.
class PatternColumn {
 public:
  // Returns false if a template has the key twice, or if the values are too large. They must outlive the calls that
  // follow.
  bool open_column(const ColumnValues& column, std::span<const uint32_t> template_row_counts);

  const VariableLayout& get_layout() const { return layout_; }
  // For each template, its pattern plus 1, or 0.
  std::span<const uint32_t> get_template_patterns() const { return template_patterns_; }
  // The caller sets these in the order of the layout, before the last four methods.
  Variables& get_variables() { return variables_; }

  Column render_values(RowTemplateReader read_row_templates);
  // Valid until the next call.
  MatchColumn match_value(std::string_view value, RowTemplateReader read_row_templates);
  std::optional<NumberColumn> convert_numbers(RowTemplateReader read_row_templates);
  // Sets `row_matches` to 1 for the rows whose pattern is kDependsOnVariables, and whose value has the substring.
  void mark_substring_rows(const PatternSearch& search, RowTemplateReader read_row_templates,
                           std::span<uint8_t> row_matches) const;

 private:
  using Pattern = VariableLayout::Pattern;

  std::span<const uint32_t> get_slot_numbers(const Pattern& pattern, size_t slot) const {
    return variables_.numbers.get_span(layout_.get_slot_offset(pattern.first_slot + slot), pattern.use_count);
  }
  template <class T, class Evaluate>
  bool evaluate_uses(T absent, Buffer<T>& outputs, Evaluate evaluate) const;
  template <class T>
  WINTRAIL_KERNEL void spread_outputs(std::span<const uint32_t> row_templates, Buffer<T>& results) const;
  template <class T>
  void spread_to_rows(RowTemplateReader read_row_templates, Buffer<T>& results) const;
  WINTRAIL_KERNEL bool group_equal_uses(const Pattern& pattern, uint32_t* codes, Buffer<uint32_t>& first_uses) const;
  WINTRAIL_KERNEL void render_uses(const Pattern& pattern, std::span<const uint32_t> uses, StringList& texts) const;
  StringList render_all_uses(const Pattern& pattern) const;
  WINTRAIL_KERNEL bool match_numbers(const Pattern& pattern, std::string_view value, ValueMatch* matches) const;
  WINTRAIL_KERNEL void select_uses(const Pattern& pattern, std::string_view digits, Buffer<uint32_t>& uses) const;
  WINTRAIL_KERNEL bool convert_uses(const Pattern& pattern, double* numbers) const;

  VariableLayout layout_;
  Buffer<uint32_t> template_patterns_;
  bool is_uniform_ = false;  // Every row has the same pattern.
  Variables variables_;

  Buffer<uint32_t> codes_;
  StringList texts_;
  Buffer<std::string_view> values_;
  Buffer<ValueMatch> matches_;
  Buffer<double> numbers_;
};

}  // namespace wintrail::columnar
