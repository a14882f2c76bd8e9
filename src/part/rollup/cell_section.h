// A cell is the rows of one service that have one minute slot and one row class. The section holds:
//
//   the classes: their levels, and their tags
//   the services, and the number of cells of each, which is 0 if the rollup knows nothing about it
//   for each cell, by service, slot and class: the difference of its slot, its class and its row count
//   for each cell, the low and the high half of its message bytes
#pragma once

#include <absl/container/flat_hash_map.h>

#include "part/codec/string_list.h"
#include "part/column.h"
#include "part/rollup/rollup_format.h"

namespace wintrail::columnar {

// With the level, all that resolving a label needs to know about a row besides the values of its keys.
struct ClassTag {
  static constexpr uint32_t kValueCount = 1 << 7;

  static ClassTag decode(uint32_t bits) {
    return {static_cast<MessageFormat>(bits >> 4), static_cast<uint8_t>(bits & 7), (bits & 8) != 0};
  }
  uint32_t encode() const { return (static_cast<uint32_t>(format) << 4) | (has_empty_message ? 8 : 0) | record_traits; }

  MessageFormat format = MessageFormat::kText;
  uint8_t record_traits = 0;
  bool has_empty_message = false;
};

class CellWriter {
 public:
  struct Cell {
    MinuteSlot slot = 0;
    uint32_t row_class = 0;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
  };

  // `level` must be padded.
  uint32_t intern_class(std::string_view level, uint32_t tag) { return classes_.intern(level, tag); }
  // Returns an index among the cells of the current service. A new cell must get rows.
  uint32_t find_cell(MinuteSlot slot, uint32_t row_class);
  Cell& get_cell(uint32_t cell) { return cells_[cell]; }
  size_t get_service_cell_count() const { return cells_.size(); }
  void drop_service_cells();
  // `service` must be padded. Returns the index in the rollup of each of its cells.
  std::span<const uint32_t> finish_service(std::string_view service);
  // The distinct slots of the service that was finished last, in ascending order.
  std::span<const MinuteSlot> get_service_slots() const { return service_slots_; }

  const StringList& get_services() const { return services_; }
  size_t get_class_count() const { return classes_.size(); }
  size_t get_cell_count() const { return row_counts_.size(); }
  size_t get_weight() const;
  void write_section(ByteBuffer& output) const;

 private:
  StringDictionary classes_;
  StringList services_;
  Buffer<uint32_t> cell_counts_;
  Buffer<uint32_t> slot_steps_;
  Buffer<uint32_t> cell_classes_;
  Buffer<uint32_t> row_counts_;
  Buffer<uint32_t> low_byte_counts_;
  Buffer<uint32_t> high_byte_counts_;
  MinuteSlot last_slot_ = 0;

  Buffer<Cell> cells_;
  absl::flat_hash_map<std::pair<MinuteSlot, uint32_t>, uint32_t> cell_indexes_;
  Buffer<uint32_t> cell_map_;
  Buffer<MinuteSlot> service_slots_;
};

struct RollupCells {
  RollupCells(const PartInput& file, const RollupEntry& entry);

  size_t get_cell_count() const { return row_counts.size(); }
  Buffer<uint64_t> read_byte_counts() const;
  size_t estimate_memory_bytes() const;

  // By class.
  StringList levels;
  Buffer<uint32_t> tags;
  // By service. The offsets end with the number of cells.
  StringList services;
  Buffer<uint32_t> cell_offsets;
  // By cell.
  Buffer<MinuteSlot> slots;
  Buffer<uint32_t> classes;
  Buffer<uint32_t> row_counts;

 private:
  ByteBuffer bytes_;
  ByteReader byte_count_input_;
};

}  // namespace wintrail::columnar
