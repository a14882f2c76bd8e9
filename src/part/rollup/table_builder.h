// Chooses the tables of one service from the cardinalities in its first rows, and counts its rows in them.
#pragma once

#include <optional>

#include "part/rollup/aggregate_section.h"

namespace wintrail::columnar {

class TableBuilder {
 public:
  static constexpr size_t kMaxKeyCount = 32;

  // The most values with which a key of a service with `row_count` rows gets a table.
  static size_t get_max_value_count(uint64_t row_count);

  // Must precede the first row of each service. `writer` must outlive the calls that follow.
  void begin_service(AggregateWriter& writer);
  // The rows' keys are absent until the caller sets them through find_new_values.
  void add_rows(std::span<const MinuteSlot> slots, std::span<const uint32_t> classes);
  // Whether find_new_values may accept another key.
  bool accepts_new_keys() const { return !are_tables_chosen_ && columns_.size() < kMaxKeyCount; }
  // Returns the value ids that `key` has in the rows of the last add_rows, or an empty span if it takes no such key.
  std::span<uint32_t> find_new_values(uint32_t key);
  // Call this once the values of the last add_rows are set. Returns the keys that have turned out to be in no table.
  std::span<const uint32_t> count_rows(bool is_last);

 private:
  struct KeyColumn {
    uint32_t key = 0;
    Buffer<uint32_t> values;   // By pending row.
    bool is_constant = false;  // In the pending rows.
    uint32_t value_count = 0;
  };
  // A partition of the pending rows.
  struct Groups {
    Buffer<uint32_t> row_groups;
    Buffer<uint32_t> first_rows;  // By group.
  };
  struct OpenTable {
    AggregateWriter::Table* table = nullptr;
    std::vector<uint32_t> columns;
  };

  void reset_groups();
  bool refine_groups(Groups& groups, std::span<const uint32_t> values, size_t max_group_count);
  uint32_t count_values(std::span<const uint32_t> values);
  void choose_tables();
  void count_groups(const OpenTable& open, const Groups& groups);
  void remove_unused_columns();

  AggregateWriter* writer_ = nullptr;
  Buffer<MinuteSlot> slots_;
  Buffer<uint32_t> classes_;
  size_t new_row_count_ = 0;
  std::vector<KeyColumn> columns_;
  std::vector<Buffer<uint32_t>> spare_buffers_;
  bool are_tables_chosen_ = false;
  std::vector<OpenTable> tables_;
  Buffer<uint32_t> rejected_keys_;

  Groups class_groups_;
  Groups groups_;
  Buffer<uint32_t> refined_groups_;
  Buffer<uint32_t> group_values_;
  Buffer<uint32_t> group_tuples_;
  Buffer<uint32_t> tuple_;
  // Open addressing, from a group and a value to a new group.
  struct Refinement {
    uint64_t key = 0;
    uint32_t group = 0;
    uint32_t stamp = 0;
  };
  Buffer<Refinement> refinements_;
  Buffer<uint32_t> value_stamps_;  // By value id.
  uint32_t stamp_ = 0;
};

}  // namespace wintrail::columnar
