#include "query/patterns/signature_column.h"

#include <absl/container/flat_hash_map.h>

#include "part/template_reader.h"
#include "query/patterns/signature_classifier.h"

namespace wintrail {
namespace {

constexpr uint32_t kUnknownCode = UINT32_MAX;
// For rows that only the stage can classify.
constexpr uint32_t kUndecidedId = UINT32_MAX;
constexpr uint32_t kNoLine = UINT32_MAX;
constexpr uint64_t kTemplateCostNs = 30;
constexpr uint64_t kScannedByteCostNs = 3;
constexpr uint64_t kRowCostNs = 2;

class SignatureColumnBuilder {
 public:
  SignatureColumnBuilder(OpenGranule& granule, SignatureClassifier& classifier)
      : granule_(granule), classifier_(classifier) {}

  LabelColumn build_column(const RowList& rows) {
    const uint64_t initial_byte_count = classifier_.get_scanned_byte_count();
    classify_templates(rows);
    const std::span codes = granule_.allocate_array<uint32_t>(granule_.get_index().row_count);
    if (rows.size() < codes.size()) std::ranges::fill(codes, kAbsentCode);
    for (const uint32_t* const template_codes = template_codes_.data(); const uint32_t row : rows)
      codes[row] = template_codes[row_templates_[row]];
    for (const uint32_t row : templates_.list_rows_with_lines(rows)) codes[row] = classify_row_with_lines(row);
    if (classifier_.is_sampling()) remove_unsampled_rows(rows, codes);
    granule_.get_slice().add_cost((kRowCostNs * rows.size()) + (kTemplateCostNs * template_codes_.size()) +
                                  (kScannedByteCostNs * (classifier_.get_scanned_byte_count() - initial_byte_count)));
    return {{EntryKind::kRow, codes}, list_values()};
  }

 private:
  using TemplateClass = SignatureClassifier::TemplateClass;

  // Sets template_classes_ and template_codes_ for the templates of `rows`.
  void classify_templates(const RowList& rows) {
    const bool has_all_rows = rows.size() == granule_.get_index().row_count;
    std::ranges::fill(template_codes_, has_all_rows ? kUnknownCode : kAbsentCode);
    for (const uint32_t row : std::span(rows).first(has_all_rows ? 0 : rows.size()))
      template_codes_[row_templates_[row]] = kUnknownCode;
    const std::span texts = granule_.allocate_array<std::string_view>(template_codes_.size());
    size_t count = 0;
    for (uint32_t index = 0; index < template_codes_.size(); ++index) {
      if (template_codes_[index] == kUnknownCode) texts[count++] = templates_.get_template_text(index);
    }
    const std::span classes = granule_.allocate_array<TemplateClass>(count);
    classifier_.classify_templates(texts.first(count), classes.data());
    signature_codes_.reserve(count);
    for (size_t index = 0, position = 0; index < template_codes_.size(); ++index) {
      if (template_codes_[index] != kUnknownCode) continue;
      template_classes_[index] = classes[position];
      // The text of a row without a message may be derived from its fields.
      const bool is_undecided = classes[position].depends_on_variables || texts[position].empty();
      template_codes_[index] = find_code(is_undecided ? kUndecidedId : classes[position].signature_id);
      ++position;
    }
  }

  uint32_t classify_row_with_lines(uint32_t row) {
    const uint32_t template_index = row_templates_[row];
    const uint32_t first_line_code = template_codes_[template_index];
    if (signature_ids_[first_line_code] == kUndecidedId) return first_line_code;
    uint32_t exception_line = kNoLine;
    bool is_exception_last = false;
    if (!template_classes_[template_index].has_exception && has_leading_exceptions()) {
      const std::span lines = templates_.read_row_lines(row);
      const auto line = std::ranges::find_if(lines, [&](uint32_t index) { return !exceptions_[index].empty(); });
      if (line != lines.end()) {
        exception_line = *line;
        is_exception_last =
            line + 1 == lines.end() && exceptions_[*line].end() == templates_.read_line_dictionary()[*line].end();
      }
    }
    const auto [entry, is_new] = line_codes_.try_emplace({first_line_code, exception_line, is_exception_last});
    if (is_new) {
      entry->second = find_code(classifier_.classify_lines(signature_ids_[first_line_code],
                                                           exception_line == kNoLine ? "" : exceptions_[exception_line],
                                                           is_exception_last));
    }
    return entry->second;
  }

  // Sets exceptions_.
  bool has_leading_exceptions() {
    if (!exceptions_.empty()) return has_leading_exceptions_;
    const columnar::StringList& lines = templates_.read_line_dictionary();
    for (size_t index = 0; index < lines.size(); ++index)
      has_leading_exceptions_ |= !exceptions_.emplace_back(find_leading_exception(lines[index])).empty();
    granule_.get_slice().add_cost(lines.bytes.size());
    return has_leading_exceptions_;
  }

  uint32_t find_code(uint32_t signature_id) {
    const auto [entry, is_new] = signature_codes_.try_emplace(signature_id, signature_ids_.size());
    if (is_new) signature_ids_.push_back(signature_id);
    return entry->second;
  }

  // The signatures stay in the classifier until it is given the next granule.
  std::span<const std::string_view> list_values() {
    const std::span values = granule_.allocate_array<std::string_view>(signature_ids_.size());
    values[kAbsentCode] = {};
    for (size_t code = 1; code < values.size(); ++code) {
      const bool is_undecided = signature_ids_[code] == kUndecidedId;
      values[code] = is_undecided ? kUndecidedValue : classifier_.get_signature(signature_ids_[code]);
      if (is_undecided || !classifier_.has_patterns()) continue;
      granule_.get_slice().context.check_cancellation();
      values[code] = granule_.copy_text(classifier_.get_label_value(values[code]));
    }
    return values;
  }

  void remove_unsampled_rows(const RowList& rows, std::span<uint32_t> codes) {
    std::vector<uint64_t> hashes;
    hashes.reserve(signature_ids_.size());
    for (const uint32_t id : signature_ids_)
      hashes.push_back(id == kUndecidedId ? 0 : SignatureClassifier::hash_signature(classifier_.get_signature(id)));
    const std::span timestamps = granule_.read_timestamps();
    for (const uint32_t row : rows) {
      if (signature_ids_[codes[row]] != kUndecidedId && !classifier_.is_sampled(hashes[codes[row]], timestamps[row]))
        codes[row] = kAbsentCode;
    }
  }

  OpenGranule& granule_;
  SignatureClassifier& classifier_;
  TemplateReader templates_{granule_.get_reader()};
  const uint32_t* const row_templates_ = templates_.get_row_templates().data();
  // By template. The codes are those of rows without further lines.
  std::span<TemplateClass> template_classes_ = granule_.allocate_array<TemplateClass>(templates_.get_template_count());
  std::span<uint32_t> template_codes_ = granule_.allocate_array<uint32_t>(templates_.get_template_count());
  // By code, and the reverse.
  std::vector<uint32_t> signature_ids_ = {kUndecidedId};
  absl::flat_hash_map<uint32_t, uint32_t> signature_codes_;
  // By the code of a first line, and the arguments of append_further_lines.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, bool>, uint32_t> line_codes_;
  // By entry of the line dictionary.
  std::vector<std::string_view> exceptions_;
  bool has_leading_exceptions_ = false;
};

}  // namespace

LabelColumn build_signature_column(OpenGranule& granule, SignatureClassifier& classifier, const RowList& rows) {
  return SignatureColumnBuilder(granule, classifier).build_column(rows);
}

}  // namespace wintrail
