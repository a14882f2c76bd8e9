#include "query/shard/format_columns.h"

#include "common/utf8.h"
#include "query/patterns/signature_column.h"
#include "query/shard/row_budget.h"
#include "query/shard/row_groups.h"

namespace wintrail {
namespace {

constexpr uint64_t kExpansionCostNs = 300;
// The limits of a line are higher, so they allow whatever is within these.
constexpr size_t kMaxValueBytes = size_t{64} << 10;
constexpr size_t kMaxColumnBytes = size_t{4} << 20;

class FormatExpander {
 public:
  FormatExpander(OpenGranule& granule, const ColumnFormat& format, const RowList& rows)
      : granule_(granule), format_(format), input_values_(format.inputs.size()) {
    for (const LabelReference& input : format.inputs) columns_.push_back(LabelReader(granule, input).read_column());
    for (const LabelColumn& column : columns_) row_codes_.push_back(granule.expand_to_rows(column.codes, rows));
    empty_line_.load_row({}, format.dialect);
  }

  std::span<const LabelColumn> get_columns() const { return columns_; }

  std::string_view expand_row(uint32_t row, RowBudget& budget) {
    for (size_t index = 0; index < columns_.size(); ++index)
      input_values_[index] = columns_[index].values[row_codes_[index][row]];
    if (budget.is_exhausted() || std::ranges::count(input_values_, kUndecidedValue) > 0) return kUndecidedValue;
    granule_.begin_value({});
    const auto get_value = [&](std::string_view name) {
      return input_values_[std::ranges::find(format_.inputs, name, &LabelReference::name) - format_.inputs.begin()];
    };
    std::optional<std::string> text;
    try {
      if (Result<std::string> result = format_.line_template.expand_labels(empty_line_, get_value))
        text = *std::move(result);
    } catch (const Failure& failure) {
      if (failure.get_error().code != ErrorCode::kLimitExceeded) throw;
    }
    budget.add_cost(kExpansionCostNs);
    if (!text || text->size() > std::min(kMaxValueBytes, remaining_bytes_) || !is_valid_utf8(*text))
      return kUndecidedValue;
    remaining_bytes_ -= text->size();
    return granule_.copy_text(*text);
  }

 private:
  OpenGranule& granule_;
  const ColumnFormat& format_;
  // These three are parallel to the format's inputs.
  std::vector<LabelColumn> columns_;
  std::vector<std::span<const uint32_t>> row_codes_;
  std::vector<std::string_view> input_values_;
  LogLine empty_line_;
  size_t remaining_bytes_ = kMaxColumnBytes;
};

LabelColumn build_column(OpenGranule& granule, const ColumnFormat& format, const RowList& rows) {
  if (format.signatures) return build_signature_column(granule, *format.signatures, rows);
  FormatExpander expander(granule, format, rows);
  const RowGroups groups = group_rows(granule, expander.get_columns(), rows);
  const std::span row_groups = granule.expand_to_rows(groups.groups, rows);
  const std::span group_codes = granule.allocate_array<uint32_t>(groups.count);
  std::ranges::fill(group_codes, kAbsentCode);
  const std::span codes = granule.allocate_array<uint32_t>(granule.get_index().row_count);
  std::ranges::fill(codes, kAbsentCode);
  const std::span values = granule.allocate_array<std::string_view>(1 + std::min<size_t>(groups.count, rows.size()));
  values[kAbsentCode] = {};
  uint32_t value_count = 1;
  RowBudget budget(granule);
  for (const uint32_t row : rows) {
    uint32_t& code = group_codes[row_groups[row]];
    if (code == kAbsentCode) values[code = value_count++] = expander.expand_row(row, budget);
    codes[row] = code;
  }
  granule.get_slice().add_cost(rows.size());
  return {{EntryKind::kRow, codes}, values.first(value_count)};
}

}  // namespace

LabelColumn read_format_column(OpenGranule& granule, const ColumnFormat& format) {
  const RowList* const rows = granule.get_selected_rows();
  if (rows == nullptr) return get_undecided_column();
  return granule.load_result(&format, [&] { return build_column(granule, format, *rows); });
}

}  // namespace wintrail
