#include "part/granule/field_search.h"

namespace wintrail::columnar {
namespace {

class SubstringMatcher {
 public:
  SubstringMatcher(std::string_view substring, bool ignores_ascii_case)
      : substring_(substring), ignores_ascii_case_(ignores_ascii_case) {}

  // `text` must be padded.
  bool matches_text(std::string_view text) {
    if (ignores_ascii_case_) fold_ascii_case(text, folded_);
    return substring_.empty() ||
           find_substring(ignores_ascii_case_ ? folded_.get_view() : text, substring_, 0) != std::string_view::npos;
  }

 private:
  std::string_view substring_;
  bool ignores_ascii_case_;
  ByteBuffer folded_;
};

void match_columns(ColumnTable& table, SubstringMatcher& matcher, std::span<bool> record_matches) {
  table.read_all_pages();
  Buffer<bool> value_matches;
  for (uint32_t key = 0; key < table.get_keys().size(); ++key) {
    if (is_hex_kind(table.get_keys().get_kind(key))) continue;
    const ColumnValues column = table.read_indexed_values(key);
    if (!matcher.matches_text(join_adjacent_values(column.values))) continue;
    value_matches.clear();
    for (const std::string_view value : column.values) value_matches.push_back(matcher.matches_text(value));
    for (size_t cell = 0; const uint32_t record : table.read_entries(key))
      record_matches[record] |= value_matches[column.value_indexes[cell++]];
  }
}

void match_records(const StringList& records, SubstringMatcher& matcher, std::span<bool> record_matches) {
  for (size_t index = 0; index < records.size(); ++index) {
    if (!matcher.matches_text(records[index])) continue;
    for (ByteReader record(records[index]); !record.empty() && !record_matches[index];) {
      record_matches[index] = matcher.matches_text(read_record_value(record));
    }
  }
}

}  // namespace

void find_field_rows(FieldDecoder& fields, std::string_view substring, bool ignores_ascii_case,
                     Buffer<uint32_t>& rows) {
  SubstringMatcher matcher(substring, ignores_ascii_case);
  const Buffer<bool> record_matches(fields.read_record_count(), false);
  if (ColumnTable* table = fields.open_table()) {
    match_columns(*table, matcher, record_matches);
  } else {
    match_records(fields.read_records(), matcher, record_matches);
  }
  const bool may_match_hex_value = substring.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
                                   matcher.matches_text(fields.read_hex_values().bytes.get_view());
  rows.clear();
  if (!may_match_hex_value && std::ranges::count(record_matches, true) == 0) return;
  const auto matches_hex_value = [&](uint32_t row) {
    const std::span<const uint32_t> offsets = fields.read_hex_offsets();
    return std::ranges::any_of(std::views::iota(offsets[row], offsets[row + 1]),
                               [&](uint32_t index) { return matcher.matches_text(fields.read_hex_values()[index]); });
  };
  const std::span<const uint32_t> row_records = fields.read_row_records();
  for (uint32_t row = 0; row < row_records.size(); ++row) {
    if (record_matches[row_records[row]] || (may_match_hex_value && matches_hex_value(row))) rows.push_back(row);
  }
}

}  // namespace wintrail::columnar
