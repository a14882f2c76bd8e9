#include "part/granule/column_reader.h"

#include <limits>

#include "part/granule/number_directory.h"
#include "part/table/name_code.h"

namespace wintrail::columnar {
namespace {

// Sets `results` to get_result(cell) for the entry of each cell, and to `absent` for other entries.
template <class T, class GetResult>
void spread_to_entries(std::span<const uint32_t> entries, size_t entry_count, T absent, Buffer<T>& results,
                       GetResult get_result) {
  results.resize(entry_count);
  T* const outputs = results.data();
  if (entries.size() == entry_count) {
    for (size_t cell = 0; cell < entry_count; ++cell) outputs[cell] = get_result(cell);
    return;
  }
  std::fill_n(outputs, entry_count, absent);
  for (size_t cell = 0; cell < entries.size(); ++cell) outputs[entries[cell]] = get_result(cell);
}

bool has_variables(const PatternColumn* patterns) {
  return patterns != nullptr && patterns->get_layout().get_number_count() + patterns->get_layout().get_hex_count() > 0;
}

}  // namespace

void ColumnReader::open_granule(GranuleDecoder& decoder) {
  decoder_ = &decoder;
  state_count_ = 0;
  record_row_counts_.clear();
  template_row_counts_.clear();
  record_traits_.clear();
  formats_.clear();
  has_parsed_templates_ = false;
}

ColumnReader::KeyState& ColumnReader::find_state(const ColumnKey& key) {
  const bool is_field = key.source == ColumnSource::kFields;
  for (size_t index = 0; index < state_count_; ++index) {
    if (states_[index].is_field == is_field && states_[index].key_index == key.index) return states_[index];
  }
  if (state_count_ == states_.size()) states_.emplace_back();
  KeyState& state = states_[state_count_++];
  state.is_field = is_field;
  state.key_index = key.index;
  state.column.reset();
  state.has_patterns = state.has_variables = false;
  return state;
}

ParsedTemplates& ColumnReader::parse_templates() {
  if (!has_parsed_templates_) parsed_templates_.parse_granule(decoder_->read_template_indexes());
  has_parsed_templates_ = true;
  return parsed_templates_;
}

ColumnTable* ColumnReader::open_table(EntryKind kind) {
  return kind == EntryKind::kRecord ? decoder_->get_fields().open_table() : decoder_->open_message_table();
}

bool ColumnReader::is_hex_field(const ColumnKey& key) {
  return key.source == ColumnSource::kFields && decoder_->get_fields().is_hex_key(key.index);
}

void ColumnReader::add_key(ColumnSource source, uint32_t index, std::string_view parent, std::string_view leaf,
                           uint32_t kind) {
  if (((kind & kLogfmtKindFlag) != 0) != (source == ColumnSource::kLogfmtMessage)) return;
  paths_.bytes.append(parent);
  paths_.bytes.append(leaf);
  paths_.offsets.push_back(paths_.bytes.size());
  keys_.push_back({{}, get_field_type(kind & kMaxKeyKind), source, index, (kind & kEscapeKindFlag) != 0});
}

std::span<const ColumnKey> ColumnReader::find_columns(ColumnSource source, NameCode name) {
  keys_.clear();
  paths_.clear();
  const auto add_key_if_named = [&](uint32_t index, std::string_view parent, std::string_view leaf, uint32_t kind) {
    if (NameCoder::can_end_with(name, leaf) && NameCoder().append(parent).append(leaf).get_code() == name)
      add_key(source, index, parent, leaf, kind);
  };
  if (const ColumnTable* table =
          open_table(source == ColumnSource::kFields ? EntryKind::kRecord : EntryKind::kTemplate)) {
    const KeyDirectory& keys = table->get_keys();
    for (const uint32_t key : keys.find_keys(name))
      add_key(source, key, keys.get_parent(key), keys.get_leaf(key), keys.get_kind(key));
  } else if (source == ColumnSource::kFields) {
    const KeyList& keys = decoder_->get_fields().read_key_list();
    for (uint32_t key = 0; key < keys.size(); ++key) {
      add_key_if_named(key, keys.parents[keys.parent_indexes[key]], keys.leaves[keys.leaf_indexes[key]],
                       keys.kinds[key]);
    }
  } else {
    StructureParser& parser = parse_templates().get_parser();
    const KeyTable& keys = parser.get_key_table();
    for (uint32_t key = 0; key < keys.size(); ++key)
      add_key_if_named(key, keys.get_parent(key), keys.get_leaf(key), parser.get_key_kinds()[key]);
  }
  for (size_t index = 0; index < keys_.size(); ++index) keys_[index].path = paths_[index];
  return keys_;
}

std::optional<Column> ColumnReader::read_field_column(const ColumnKey& key, KeyState& state) {
  FieldDecoder& fields = decoder_->get_fields();
  const ColumnValues column = fields.read_column(key.index);
  if (run_kernel<has_repeated_entry>(column.entries)) return std::nullopt;
  spread_to_entries(column.entries, fields.read_record_count(), kAbsentCode, state.codes,
                    [&](size_t cell) { return column.value_indexes[cell] + 1; });
  state.values.assign(1, {});
  if (!is_hex_field(key)) {
    state.values.append(column.values);
    return Column{EntryKind::kRecord, state.codes, state.values};
  }
  const std::span<const uint32_t> row_records = fields.read_row_records();
  const std::span<const uint32_t> hex_offsets = fields.read_hex_offsets();
  const StringList& hex_values = fields.read_hex_values();
  const Buffer<uint32_t> record_ranks = std::exchange(state.codes, Buffer<uint32_t>(row_records.size()));
  const Buffer<uint32_t> hex_indexes(row_records.size());
  uint32_t value_count = 0;
  for (size_t row = 0; row < row_records.size(); ++row) {
    const uint32_t rank = record_ranks[row_records[row]];
    const auto has_key = static_cast<uint32_t>(rank != kAbsentCode);
    hex_indexes[value_count] = hex_offsets[row] + rank - 1;
    value_count += has_key;
    state.codes[row] = value_count * has_key;
  }
  for (const uint32_t index : hex_indexes.get_span(0, value_count)) {
    check_format(index < hex_values.size(), "a column refers to no hex value");
    state.values.push_back(hex_values[index]);
  }
  return Column{EntryKind::kRow, state.codes, state.values};
}

PatternColumn* ColumnReader::read_patterns(const ColumnKey& key, KeyState& state) {
  if (state.is_field) return nullptr;
  if (state.has_patterns) return &state.patterns;
  ColumnTable* const table = decoder_->open_message_table();
  const ColumnValues column =
      table != nullptr ? table->read_column(key.index) : parse_templates().read_column(key.index);
  state.has_patterns = state.patterns.open_column(column, read_entry_row_counts(EntryKind::kTemplate));
  return state.has_patterns ? &state.patterns : nullptr;
}

PatternColumn& ColumnReader::read_variables(KeyState& state) {
  if (!state.has_variables) {
    const VariableLayout& layout = state.patterns.get_layout();
    if (ColumnTable* table = decoder_->open_message_table()) {
      layout.read_variables(ByteReader(table->read_payload(state.key_index)), state.patterns.get_variables());
    } else {
      parsed_templates_.gather_variables(state.key_index, decoder_->read_messages(), state.patterns);
    }
    state.has_variables = true;
  }
  return state.patterns;
}

std::optional<Column> ColumnReader::read_column(const ColumnKey& key) {
  KeyState& state = find_state(key);
  if (state.column) return state.column;
  if (state.is_field) return state.column = read_field_column(key, state);
  PatternColumn* const patterns = read_patterns(key, state);
  if (patterns == nullptr) return std::nullopt;
  if (has_variables(patterns)) return state.column = read_variables(state).render_values(make_row_template_reader());
  state.values.assign(1, {});
  for (const VariableLayout::Pattern& pattern : patterns->get_layout().get_patterns())
    state.values.push_back(pattern.text);
  return state.column = Column{EntryKind::kTemplate, patterns->get_template_patterns(), state.values};
}

size_t ColumnReader::read_min_value_count(const ColumnKey& key) {
  if (key.source != ColumnSource::kFields || is_hex_field(key)) return 0;
  ColumnTable* const table = open_table(EntryKind::kRecord);
  return table != nullptr ? table->read_value_count(key.index) : 0;
}

std::optional<MatchColumn> ColumnReader::match_column(const ColumnKey& key, std::string_view value) {
  KeyState& state = find_state(key);
  if (has_variables(read_patterns(key, state)))
    return read_variables(state).match_value(value, make_row_template_reader());
  if (value.size() < kMinHexFieldLength && is_hex_field(key)) {
    FieldDecoder& fields = decoder_->get_fields();
    const std::span<const uint32_t> records = fields.read_column(key.index).entries;
    if (run_kernel<has_repeated_entry>(records)) return std::nullopt;
    spread_to_entries(records, fields.read_record_count(), ValueMatch::kAbsent, matches_,
                      [](size_t) { return ValueMatch::kDifferent; });
    return MatchColumn{EntryKind::kRecord, matches_};
  }
  const std::optional<Column> column = read_column(key);
  return column ? std::optional(matcher_.match_value(*column, value)) : std::nullopt;
}

std::optional<NumberColumn> ColumnReader::read_number_column(const ColumnKey& key) {
  KeyState& state = find_state(key);
  const EntryKind kind = state.is_field ? EntryKind::kRecord : EntryKind::kTemplate;
  ColumnTable* const table = open_table(kind);
  if (table == nullptr || !table->read_numbers(key.index, value_numbers_)) {
    if (!has_variables(read_patterns(key, state))) return std::nullopt;
    return read_variables(state).convert_numbers(make_row_template_reader());
  }
  const std::span<const uint32_t> entries = table->read_entries(key.index);
  if (run_kernel<has_repeated_entry>(entries)) return std::nullopt;
  spread_to_entries(entries, table->get_entry_count(), std::numeric_limits<double>::quiet_NaN(), state.numbers,
                    [numbers = value_numbers_.data(), indexes = table->read_value_indexes(key.index)](size_t cell) {
                      return numbers[indexes[cell]];
                    });
  return NumberColumn{kind, state.numbers};
}

std::optional<NumberRange> ColumnReader::read_number_range(const ColumnKey& key) {
  ColumnTable* const table =
      open_table(key.source == ColumnSource::kFields ? EntryKind::kRecord : EntryKind::kTemplate);
  if (table == nullptr) return std::nullopt;
  if (const std::optional<NumberRange> range = table->read_number_range(key.index)) return range;
  const IdBounds& bounds = decoder_->get_granule().location->id_bounds;
  if (key.source == ColumnSource::kFields || bounds.max_literal_digit_count == IdBounds::kUnknownDigitCount)
    return std::nullopt;
  const auto is_one_decimal = [](std::string_view pattern) {
    static_assert(kNumberPlaceholder == 0xfe);
    return pattern == "\xfe" || pattern == "\xfe.\xfe";
  };
  const ColumnValues column = table->read_indexed_values(key.index);
  if (column.values.empty() || !std::ranges::all_of(column.values, is_one_decimal)) return std::nullopt;
  return NumberRange{0, static_cast<double>(find_value_limit(table->read_payload(key.index)))};
}

std::span<const uint32_t> ColumnReader::read_row_entries(EntryKind kind) {
  return kind == EntryKind::kRecord ? decoder_->get_fields().read_row_records() : decoder_->read_row_templates();
}

std::span<const uint32_t> ColumnReader::read_entry_row_counts(EntryKind kind) {
  if (ColumnTable* table = open_table(kind)) return table->read_entry_row_counts();
  const bool is_record = kind == EntryKind::kRecord;
  Buffer<uint32_t>& counts = is_record ? record_row_counts_ : template_row_counts_;
  if (counts.empty()) {
    counts = count_index_uses(read_row_entries(kind), is_record ? decoder_->get_fields().read_record_count()
                                                                : decoder_->read_templates().templates.size());
  }
  return counts;
}

std::span<const uint8_t> ColumnReader::read_record_traits() {
  if (!record_traits_.empty()) return record_traits_;
  FieldDecoder& fields = decoder_->get_fields();
  const std::span<const FieldKey> keys = fields.read_keys();
  const Buffer<uint8_t> key_traits(keys.size());
  std::ranges::transform(keys, key_traits.begin(), [](const FieldKey& key) {
    return kHasKey | (is_stream_label(key.path) ? kHasStreamLabel : 0) | (key.path == "level" ? kHasLevelField : 0);
  });
  const bool has_special_key = std::ranges::any_of(key_traits, [](uint8_t traits) { return traits != kHasKey; });
  Buffer<uint8_t> traits(fields.read_record_count(), 0);
  for (uint32_t record = 0; record < traits.size(); ++record) {
    const std::span<const uint32_t> record_keys = fields.read_record_keys(record);
    for (const uint32_t key : record_keys.first(has_special_key || record_keys.empty() ? record_keys.size() : 1))
      traits[record] |= key_traits[key];
  }
  return record_traits_ = std::move(traits);
}

std::span<const ColumnKey> ColumnReader::list_message_keys() {
  keys_.clear();
  paths_.clear();
  const auto add_message_key = [&](uint32_t index, std::string_view parent, std::string_view leaf, uint32_t kind) {
    const bool is_logfmt = (kind & kLogfmtKindFlag) != 0;
    add_key(is_logfmt ? ColumnSource::kLogfmtMessage : ColumnSource::kJsonMessage, index, parent, leaf, kind);
  };
  if (const ColumnTable* table = decoder_->open_message_table()) {
    const KeyDirectory& keys = table->get_keys();
    for (uint32_t key = 0; key < keys.size(); ++key)
      add_message_key(key, keys.get_parent(key), keys.get_leaf(key), keys.get_kind(key));
  } else {
    StructureParser& parser = parse_templates().get_parser();
    const KeyTable& keys = parser.get_key_table();
    for (uint32_t key = 0; key < keys.size(); ++key)
      add_message_key(key, keys.get_parent(key), keys.get_leaf(key), parser.get_key_kinds()[key]);
  }
  for (size_t index = 0; index < keys_.size(); ++index) keys_[index].path = paths_[index];
  return keys_;
}

std::span<const uint32_t> ColumnReader::read_key_templates(uint32_t key_index) {
  ColumnTable* const table = decoder_->open_message_table();
  return table != nullptr ? table->read_entries(key_index) : parse_templates().read_column(key_index).entries;
}

std::span<const MessageFormat> ColumnReader::read_message_formats() {
  ColumnTable* const table = decoder_->open_message_table();
  if (table == nullptr) return parse_templates().get_parser().get_formats();
  if (!formats_.empty()) return formats_;
  const std::span<const uint32_t> tags = table->read_entry_tags();
  check_format(find_max_value(tags) <= static_cast<uint32_t>(MessageFormat::kTextWithoutPairs),
               "a message format is unknown");
  formats_.resize(tags.size());
  std::ranges::transform(tags, formats_.begin(), [](uint32_t tag) { return static_cast<MessageFormat>(tag); });
  return formats_;
}

bool ColumnReader::has_message_object(std::string_view path) {
  const std::string prefix = std::string(path) + kPathSeparator;
  if (const ColumnTable* table = decoder_->open_message_table()) return table->get_keys().has_name_prefix(prefix);
  const KeyTable& keys = parse_templates().get_parser().get_key_table();
  return std::ranges::any_of(std::views::iota(size_t{0}, keys.size()),
                             [&](size_t key) { return keys.get_parent(key).starts_with(prefix); });
}

}  // namespace wintrail::columnar
