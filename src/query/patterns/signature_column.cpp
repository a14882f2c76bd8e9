#include "query/patterns/signature_column.h"

#include <absl/container/flat_hash_map.h>

#include "part/template_reader.h"
#include "query/patterns/signature_classifier.h"

namespace wintrail {
namespace {

constexpr uint32_t kUnknownCode = UINT32_MAX;
constexpr uint64_t kTemplateCostNs = 30;
constexpr uint64_t kScannedByteCostNs = 3;
constexpr uint64_t kRowCostNs = 2;

class SignatureColumnBuilder {
 public:
  SignatureColumnBuilder(OpenGranule& granule, SignatureClassifier& classifier)
      : granule_(granule), classifier_(classifier) {}

  LabelColumn build_column(const RowList& rows) {
    classifier_.trim_cache();
    const uint64_t initial_byte_count = classifier_.get_scanned_byte_count();
    const std::span codes = granule_.allocate_array<uint32_t>(granule_.get_index().row_count);
    std::ranges::fill(codes, kAbsentCode);
    const std::span template_codes = granule_.allocate_array<uint32_t>(templates_.get_template_count());
    std::ranges::fill(template_codes, kUnknownCode);
    const uint32_t* const row_templates = templates_.get_row_templates().data();
    for (const uint32_t row : rows) {
      uint32_t& code = template_codes[row_templates[row]];
      if (templates_.has_row_lines(row)) [[unlikely]] {
        codes[row] = classify_row_with_lines(row, row_templates[row]);
        continue;
      }
      if (code == kUnknownCode) [[unlikely]] {
        const auto template_class = classify_template(row_templates[row]);
        code = template_class ? find_code(template_class->signature_id) : find_undecided_code();
      }
      codes[row] = code;
    }
    if (classifier_.is_sampling()) remove_unsampled_rows(rows, codes);
    granule_.get_slice().add_cost((kRowCostNs * rows.size()) + (kTemplateCostNs * template_codes.size()) +
                                  (kScannedByteCostNs * (classifier_.get_scanned_byte_count() - initial_byte_count)));
    const std::span values = granule_.allocate_array<std::string_view>(values_.size());
    std::ranges::copy(values_, values.begin());
    return {{EntryKind::kRow, codes}, values};
  }

 private:
  // Returns std::nullopt if only the stage can classify the template's rows.
  std::optional<SignatureClassifier::TemplateClass> classify_template(uint32_t template_index) {
    const std::string_view text = templates_.get_template_text(template_index);
    // The text of a row without a message may be derived from its fields.
    if (text.empty()) return std::nullopt;
    const SignatureClassifier::TemplateClass template_class = classifier_.classify_template(text);
    return template_class.depends_on_variables ? std::nullopt : std::optional(template_class);
  }

  uint32_t classify_row_with_lines(uint32_t row, uint32_t template_index) {
    const auto template_class = classify_template(template_index);
    if (!template_class) return find_undecided_code();
    std::string_view exception;
    bool is_exception_last = false;
    if (!template_class->has_exception && has_leading_exceptions()) {
      const std::span lines = templates_.read_row_lines(row);
      const auto line = std::ranges::find_if(lines, [&](uint32_t index) { return !exceptions_[index].empty(); });
      if (line != lines.end()) {
        exception = exceptions_[*line];
        is_exception_last =
            line + 1 == lines.end() && exception.end() == templates_.read_line_dictionary()[*line].end();
      }
    }
    return find_code(classifier_.classify_lines(template_class->signature_id, exception, is_exception_last));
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
    const auto [entry, is_new] = signature_codes_.try_emplace(signature_id, values_.size());
    if (!is_new) return entry->second;
    granule_.get_slice().context.check_cancellation();
    const std::string_view signature = classifier_.get_signature(signature_id);
    values_.push_back(granule_.copy_text(classifier_.get_label_value(signature)));
    hashes_.push_back(classifier_.is_sampling() ? SignatureClassifier::hash_signature(signature) : 0);
    return entry->second;
  }

  uint32_t find_undecided_code() {
    if (undecided_code_ != kUnknownCode) return undecided_code_;
    values_.push_back(kUndecidedValue);
    hashes_.push_back(0);
    return undecided_code_ = values_.size() - 1;
  }

  void remove_unsampled_rows(const RowList& rows, std::span<uint32_t> codes) {
    const std::span timestamps = granule_.read_timestamps();
    for (const uint32_t row : rows) {
      if (codes[row] != undecided_code_ && !classifier_.is_sampled(hashes_[codes[row]], timestamps[row]))
        codes[row] = kAbsentCode;
    }
  }

  OpenGranule& granule_;
  SignatureClassifier& classifier_;
  TemplateReader templates_{granule_.get_reader()};
  absl::flat_hash_map<uint32_t, uint32_t> signature_codes_;
  uint32_t undecided_code_ = kUnknownCode;
  // By code.
  std::vector<std::string_view> values_{1};
  std::vector<uint64_t> hashes_ = {0};
  // By entry of the line dictionary.
  std::vector<std::string_view> exceptions_;
  bool has_leading_exceptions_ = false;
};

}  // namespace

LabelColumn build_signature_column(OpenGranule& granule, SignatureClassifier& classifier, const RowList& rows) {
  return SignatureColumnBuilder(granule, classifier).build_column(rows);
}

}  // namespace wintrail
