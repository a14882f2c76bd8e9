// Finds the keys that each run of a granule has, and gives the values of the frequent ones to a TableBuilder.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "part/rollup/message_rows.h"
#include "part/rollup/rollup_writer.h"
#include "part/rollup/table_builder.h"

namespace wintrail::columnar {

class AggregateCollector {
 public:
  explicit AggregateCollector(RollupWriter& writer) : writer_(writer) {}

  // The arguments have the granule open, and must outlive the calls of add_run that follow.
  void open_granule(GranuleDecoder& decoder, ColumnReader& columns, const MessageRows& messages);
  // These three are for the writer's current service. The spans have an element for each row of `run`.
  void begin_service();
  void add_run(const ServiceRun& run, std::span<const MinuteSlot> slots, std::span<const uint32_t> classes);
  void finish_service();

 private:
  struct StoredColumn {
    uint32_t get_code(uint32_t row) const { return column.codes[row_entries.empty() ? row : row_entries[row]]; }

    ColumnKey key;
    std::string path;
    Column column;
    std::span<const uint32_t> row_entries;  // Empty for EntryKind::kRow.
    // These are valid for one generation of the writer.
    uint64_t generation = 0;
    uint32_t key_id = 0;
    Buffer<uint32_t> value_ids;  // By code, or UINT32_MAX.
  };
  // The keys of a granule that have one source and one NameCode.
  struct NamedColumns {
    bool is_readable = true;
    bool is_read = false;
    // A lower bound until is_read.
    size_t value_count = 0;
    std::vector<StoredColumn> columns;
  };
  struct GranuleKey {
    ColumnSource source = ColumnSource::kFields;
    NameCode name{};
    bool is_hex = false;
    uint32_t row_count = 0;
    uint32_t run_row_count = 0;
  };
  using Name = std::pair<ColumnSource, NameCode>;

  void list_field_keys();
  void list_message_keys();
  std::span<const uint32_t> get_entry_keys(EntryKind kind, uint32_t entry);
  uint32_t get_first_key(EntryKind kind) const { return kind == EntryKind::kRecord ? 0 : field_key_count_; }
  void count_run_keys(const ServiceRun& run, EntryKind kind);
  NamedColumns& find_columns(const GranuleKey& key);
  NamedColumns& read_columns(const GranuleKey& key);
  bool has_few_values(const NamedColumns& named, const ServiceRun& run);
  bool is_worth_adding(const GranuleKey& key, const ServiceRun& run);
  bool add_values(const GranuleKey& key, const ServiceRun& run);
  void count_rows(bool is_last);

  RollupWriter& writer_;
  GranuleDecoder* decoder_ = nullptr;
  ColumnReader* columns_ = nullptr;
  // Those of fields, and then those of messages.
  Buffer<GranuleKey> keys_;
  uint32_t field_key_count_ = 0;
  ShapeList template_keys_;
  bool has_structured_message_ = false;
  bool are_message_keys_listed_ = true;
  absl::flat_hash_map<Name, NamedColumns> named_columns_;
  Buffer<uint32_t> entry_row_counts_;  // All are 0 between runs.
  Buffer<uint32_t> run_entries_;
  Buffer<uint32_t> run_keys_;
  Buffer<uint8_t> code_marks_;  // All are 0 between runs.
  ByteBuffer padded_path_;

  TableBuilder tables_;
  bool is_service_dropped_ = false;
  // By the hash of each name that the service has had: whether it is covered.
  absl::flat_hash_map<uint32_t, bool> name_states_;
};

}  // namespace wintrail::columnar
