#include "part/granule/column_reader.h"

#include "part/granule/name_code.h"

wintrail::NameCode wintrail::compute_name_code(std::string_view name) {
  return columnar::NameCoder().append(name).get_code();
}

namespace wintrail::columnar {

void ColumnReader::open_granule(GranuleDecoder& decoder) {
  decoder_ = &decoder;
  storage_count_ = 0;
  record_row_counts_.clear();
  template_row_counts_.clear();
}

std::span<const ColumnKey> ColumnReader::find_columns(ColumnSource source, NameCode name) {
  keys_.clear();
  if (source != ColumnSource::kFields) return keys_;
  const std::span<const FieldKey> keys = decoder_->read_field_keys().list_keys();
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (NameCoder::can_end_with(name, keys[index].path) && compute_name_code(keys[index].path) == name) {
      keys_.push_back({keys[index].path, keys[index].type, source, index});
    }
  }
  return keys_;
}

std::optional<Column> ColumnReader::read_column(const ColumnKey& key) {
  if (storage_count_ == storage_.size()) storage_.emplace_back();
  auto& [occurrences, codes] = storage_[storage_count_++];
  const FieldDecoder& fields = decoder_->read_field_values(key.index);
  fields.list_occurrences(key.index, occurrences);
  if (std::ranges::adjacent_find(occurrences.entries) != occurrences.entries.end()) return std::nullopt;
  codes.assign(fields.get_record_count(), kAbsentCode);
  if (!fields.is_hex_key(key.index)) {
    for (size_t index = 0; index < occurrences.entries.size(); ++index) {
      codes[occurrences.entries[index]] = occurrences.codes[index];
    }
    return Column{EntryKind::kRecord, codes, occurrences.values};
  }
  for (const uint32_t record : occurrences.entries) codes[record] = 1;
  const Buffer<uint32_t> has_key = std::exchange(codes, {});
  for (uint32_t code = 0; const uint32_t record : fields.get_row_records()) {
    codes.push_back((code += has_key[record]) * has_key[record]);
  }
  return Column{EntryKind::kRow, codes, occurrences.values};
}

std::optional<MatchColumn> ColumnReader::match_column(const ColumnKey& key, std::string_view value) {
  const std::optional<Column> column = read_column(key);
  if (!column) return std::nullopt;
  Buffer<ValueMatch> value_matches;
  for (const std::string_view text : column->values) {
    value_matches.push_back(text == value ? ValueMatch::kEqual : ValueMatch::kDifferent);
  }
  value_matches[kAbsentCode] = ValueMatch::kAbsent;
  matches_.resize(column->codes.size());
  std::ranges::transform(column->codes, matches_.begin(), [&](uint32_t code) { return value_matches[code]; });
  return MatchColumn{column->entry_kind, matches_};
}

std::span<const uint32_t> ColumnReader::read_row_entries(EntryKind kind) {
  if (kind == EntryKind::kRecord) return decoder_->read_field_keys().get_row_records();
  return decoder_->read_template_indexes().template_indexes;
}

std::span<const uint32_t> ColumnReader::read_entry_row_counts(EntryKind kind) {
  Buffer<uint32_t>& counts = kind == EntryKind::kRecord ? record_row_counts_ : template_row_counts_;
  if (!counts.empty()) return counts;
  const std::span<const uint32_t> entries = read_row_entries(kind);
  counts.assign(find_max_value(entries) + 1, 0);
  for (const uint32_t entry : entries) ++counts[entry];
  return counts;
}

std::span<const MessageFormat> ColumnReader::read_message_formats() {
  formats_.assign(decoder_->read_templates().templates.size(), MessageFormat::kUnknown);
  return formats_;
}

}  // namespace wintrail::columnar
