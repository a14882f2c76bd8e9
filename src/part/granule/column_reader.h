// Gives the columns of column.h for every layout of a granule. GranuleReader describes the methods.
#pragma once

#include <deque>
#include <optional>

#include "part/column.h"
#include "part/granule/column_matcher.h"
#include "part/granule/granule_decoder.h"
#include "part/structure/parsed_templates.h"
#include "part/structure/pattern_column.h"

namespace wintrail::columnar {

class ColumnReader final : public ColumnProvider {
 public:
  // `decoder` has just opened a granule, and must outlive the calls that follow.
  void open_granule(GranuleDecoder& decoder);

  std::span<const int64_t> read_timestamps() override { return decoder_->read_timestamps(); }
  std::span<const uint8_t> read_level_indexes() override { return decoder_->read_level_indexes(); }
  std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name) override;
  std::optional<Column> read_column(const ColumnKey& key) override;
  std::optional<MatchColumn> match_column(const ColumnKey& key, std::string_view value) override;
  std::optional<NumberColumn> read_number_column(const ColumnKey& key) override;
  std::optional<NumberRange> read_number_range(const ColumnKey& key) override;
  std::span<const uint32_t> read_row_entries(EntryKind kind) override;
  std::span<const uint32_t> read_entry_row_counts(EntryKind kind) override;
  std::span<const uint8_t> read_record_traits() override;
  std::span<const MessageFormat> read_message_formats() override;
  bool has_message_object(std::string_view path) override;

  // The keys of all structured messages, and the templates that have one of them. Each result is valid until the next
  // call of find_columns, list_message_keys or read_key_templates.
  std::span<const ColumnKey> list_message_keys();
  std::span<const uint32_t> read_key_templates(uint32_t key_index);
  // At most the number of values that read_column would list beside the absent one. It formats no value.
  size_t read_min_value_count(const ColumnKey& key);

 private:
  // What has been decoded of one key.
  struct KeyState {
    bool is_field = false;
    uint32_t key_index = 0;
    std::optional<Column> column;
    Buffer<uint32_t> codes;
    Buffer<std::string_view> values;
    Buffer<double> numbers;

    PatternColumn patterns;
    bool has_patterns = false;
    bool has_variables = false;
  };

  KeyState& find_state(const ColumnKey& key);
  ParsedTemplates& parse_templates();
  ColumnTable* open_table(EntryKind kind);
  bool is_hex_field(const ColumnKey& key);
  void add_key(ColumnSource source, uint32_t index, std::string_view parent, std::string_view leaf, uint32_t kind);
  std::optional<Column> read_field_column(const ColumnKey& key, KeyState& state);
  // Returns null unless `key` is a message's, and its column can be read.
  PatternColumn* read_patterns(const ColumnKey& key, KeyState& state);
  // Returns `state.patterns`, with their variables.
  PatternColumn& read_variables(KeyState& state);
  auto make_row_template_reader() const {
    return [decoder = decoder_] { return decoder->read_row_templates(); };
  }

  GranuleDecoder* decoder_ = nullptr;
  Buffer<ColumnKey> keys_;
  StringList paths_;
  // The first state_count_ are of this granule; the others keep their buffers.
  std::deque<KeyState> states_;
  size_t state_count_ = 0;
  Buffer<ValueMatch> matches_;
  ColumnMatcher matcher_;
  Buffer<double> value_numbers_;
  Buffer<uint32_t> record_row_counts_;
  Buffer<uint32_t> template_row_counts_;
  Buffer<uint8_t> record_traits_;
  Buffer<MessageFormat> formats_;
  ParsedTemplates parsed_templates_;
  bool has_parsed_templates_ = false;
};

}  // namespace wintrail::columnar
