// Presents the tuples of some services of a rollup as the rows of a granule, so that label filters and groupings run on
// them as on stored rows. Each tuple is its own record and template.
#pragma once

#include "part/file/index_page.h"
#include "part/rollup/aggregate_section.h"

namespace wintrail {

using KeyName = std::pair<ColumnSource, NameCode>;

class TupleColumns final : public ColumnProvider {
 public:
  // It has the keys with `names`. `aggregates` is null if there are none. The arguments must outlive it.
  TupleColumns(const columnar::RollupCells& cells, columnar::RollupAggregates* aggregates,
               std::span<const KeyName> names);

  // Adds a run with the tuples of `service`, and appends their counts, by row, to `counts`. `cells` has the counts of
  // its cells that are needed, by row class, and is not empty. Returns false, having added nothing, unless the cells
  // or, if it `accepts_table`, one table has all of the keys.
  bool add_service(uint32_t service, std::span<const columnar::TupleCount> cells, bool accepts_table,
                   columnar::Buffer<columnar::TupleCount>& counts);
  bool empty() const { return runs_.empty(); }
  bool has_empty_message(uint32_t row) const {
    return columnar::ClassTag::decode(cells_.tags[classes_[row]]).has_empty_message;
  }
  // Follows the last add_service, unless empty(). The result refers to this object.
  GranuleMatch make_match();
  // The names that find_columns was asked for and did not have. Results are invalid unless there are none.
  std::span<const KeyName> get_missing_names() const { return missing_names_; }

  std::span<const int64_t> read_timestamps() override { throw RowsUnavailable(); }
  std::span<const uint8_t> read_level_indexes() override { return level_indexes_; }
  std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name) override;
  std::optional<Column> read_column(const ColumnKey& key) override;
  std::optional<MatchColumn> match_column(const ColumnKey&, std::string_view) override { return std::nullopt; }
  std::optional<NumberColumn> read_number_column(const ColumnKey&) override { return std::nullopt; }
  std::optional<NumberRange> read_number_range(const ColumnKey&) override { return std::nullopt; }
  std::span<const uint32_t> read_row_entries(EntryKind kind) override;
  std::span<const uint32_t> read_entry_row_counts(EntryKind kind) override;
  std::span<const uint8_t> read_record_traits() override { return record_traits_; }
  std::span<const MessageFormat> read_message_formats() override { return formats_; }
  bool has_message_object(std::string_view) override { return true; }

 private:
  struct KeyColumn {
    uint32_t key = 0;
    bool is_present = false;
    columnar::Buffer<uint32_t> codes;
  };

  void read_cells(std::span<const columnar::TupleCount> cells);
  bool find_table(uint32_t service, const columnar::AggregateTable*& table);

  const columnar::RollupCells& cells_;
  columnar::RollupAggregates* aggregates_;
  std::span<const KeyName> names_;
  std::vector<uint32_t> name_hashes_;
  bool has_unlisted_name_ = false;
  std::vector<KeyName> missing_names_;
  std::vector<KeyColumn> columns_;
  std::vector<KeyColumn*> key_columns_;  // By key; null for other names.
  columnar::ServiceAggregates service_;
  columnar::TupleCounts tuples_;
  columnar::Buffer<uint32_t> class_tuples_;  // All are UINT32_MAX between services.

  // By row.
  columnar::Buffer<uint32_t> classes_;
  columnar::Buffer<uint8_t> level_indexes_;
  columnar::Buffer<uint8_t> record_traits_;
  columnar::Buffer<MessageFormat> formats_;
  columnar::Buffer<uint32_t> row_entries_;
  columnar::Buffer<uint32_t> entry_row_counts_;

  columnar::Buffer<ServiceRun> runs_;
  std::vector<std::string_view> levels_;
  std::vector<LevelCount> level_counts_;
  std::vector<ColumnKey> found_keys_;
  GranuleLocation location_;
};

}  // namespace wintrail
