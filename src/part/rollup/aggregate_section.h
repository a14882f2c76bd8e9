// Row counts by the values of keys. For one service, each key of its fields and structured messages is in one state:
//
// - Constant: all rows have one value.
// - In one or more tables. A table lists the distinct tuples of a row class and the values of its keys, and counts the
//   rows of each tuple by minute slot.
// - Uncovered: only the hash of its name is listed.
//
// So a name that is in none of those states is absent from all of its rows. The sections hold:
//
// 1. The keys, with the size of each one's values; the uncovered names that no key has, which apply to all services;
//    and a record for each service, which is empty if its keys are unknown. A record has varints: the other uncovered
//    names, the constants as key and code, and for each table its keys, its number of tuples, and its offset and size.
// 2. The values of each key. Code 0 is an absent key, and code i is value i - 1.
// 3. The tables: the tuples as varints, and a count list by the rank of the slot in the service and then by tuple.
#pragma once

#include <deque>

#include "part/rollup/cell_section.h"

namespace wintrail::columnar {

uint32_t hash_key_name(ColumnSource source, NameCode name);

// Keys and values have ids, which are valid for one rollup. Value id 0 is an absent key.
class AggregateWriter {
 public:
  // A table of the current service.
  class Table {
   public:
    std::span<const uint32_t> get_keys() const { return keys_; }
    // `tuple` is padded, and has a row class and then a value id for each key.
    uint32_t intern_tuple(std::span<const uint32_t> tuple);
    void add_count(MinuteSlot slot, uint32_t tuple, uint32_t row_count) {
      counts_.add_count({static_cast<uint32_t>(slot) ^ kSignBit, tuple, row_count}, hints_[tuple]);
    }
    // If so, it must get no more tuples, and is left out.
    bool is_too_large() const;

   private:
    friend class AggregateWriter;
    static constexpr uint32_t kSignBit = 1U << 31;

    uint32_t get_value(uint32_t tuple, size_t column) const;

    std::vector<uint32_t> keys_;
    StringDictionary tuples_;
    PairCounter counts_;
    Buffer<uint32_t> hints_;  // By tuple.
  };

  // The texts must be padded. `key.index` is ignored.
  uint32_t intern_key(const ColumnKey& key);
  uint32_t intern_value(uint32_t key, std::string_view value) { return values_.intern(value, key) + 1; }
  uint32_t get_key_name_hash(uint32_t key) const { return keys_[key].name_hash; }

  // The table must get all rows of the service. It is valid until finish_service.
  Table& add_table(std::span<const uint32_t> keys);
  void add_uncovered_name(uint32_t hash) { uncovered_names_.push_back({get_service_index(), hash, 1}); }
  // The same for the result of RollupAggregates::get_unlisted_names, which many services share.
  void add_uncovered_names(const std::shared_ptr<const Buffer<uint32_t>>& hashes);
  void drop_service() { are_service_keys_known_ = false; }
  // `slots` is from CellWriter::get_service_slots.
  void finish_service(std::span<const MinuteSlot> slots, uint64_t row_count);

  size_t get_weight() const;
  void write_sections(ByteBuffer& key_output, ByteBuffer& value_output, ByteBuffer& table_output);

 private:
  struct Key {
    uint32_t name_hash = 0;
    bool may_have_escapes = false;
    // These are set once a service has stored the key.
    uint32_t stored_index = UINT32_MAX;
    std::vector<uint32_t> stored_values;
  };
  struct SharedNames {
    std::shared_ptr<const Buffer<uint32_t>> hashes;
    std::vector<uint32_t> services;
  };

  uint32_t get_service_index() const { return records_.size(); }
  uint32_t store_key(uint32_t key);
  uint32_t store_value(uint32_t key, uint32_t value);
  void write_table(Table& table, std::span<const uint32_t> columns, std::span<const MinuteSlot> slots);
  Buffer<uint32_t> split_uncovered_names();

  StringDictionary key_paths_;
  std::vector<Key> keys_;
  Buffer<uint32_t> stored_keys_;
  StringDictionary values_;
  Buffer<uint32_t> value_codes_;  // By value id, or 0.
  Buffer<PairCount> uncovered_names_;
  std::vector<SharedNames> shared_names_;
  StringList records_;  // Without their uncovered names.
  ByteBuffer table_bytes_;

  // The first table_count_ are in use; the others keep their buffers.
  std::deque<Table> tables_;
  size_t table_count_ = 0;
  bool are_service_keys_known_ = true;
};

struct AggregateTable {
  std::span<const uint32_t> keys;
  uint32_t tuple_count = 0;
  uint32_t offset = 0;
  uint32_t byte_count = 0;
};

struct ServiceAggregates {
  struct Constant {
    uint32_t key = 0;
    uint32_t code = 0;
  };

  Buffer<uint32_t> uncovered_names;
  Buffer<Constant> constants;
  Buffer<AggregateTable> tables;
  Buffer<uint32_t> table_keys;
};

struct TupleCount {
  MinuteSlot slot = 0;
  uint32_t tuple = 0;
  uint32_t row_count = 0;
  uint32_t cell = 0;  // Only if the count is that of a cell.
};

// Both ends are inclusive.
struct SlotRange {
  MinuteSlot first = INT32_MIN;
  MinuteSlot last = INT32_MAX;
};

// The functions that fill it append, and number the tuples of each call from 0.
struct TupleCounts {
  // Each tuple is a row class, and then a code for each key of its table.
  Buffer<uint32_t> tuples;
  Buffer<TupleCount> counts;  // By slot.
};

class RollupAggregates {
 public:
  // The arguments must outlive it.
  RollupAggregates(const PartInput& file, const RollupEntry& entry, const RollupCells& cells);

  // The index of each is its position. Their paths are padded.
  std::span<const ColumnKey> get_keys() const { return keys_; }
  std::span<const NameCode> get_key_names() const { return key_names_; }
  // The sorted hashes of names that any service may have uncovered.
  const std::shared_ptr<const Buffer<uint32_t>>& get_unlisted_names() const { return unlisted_names_; }
  // Returns false if the keys of `service` are unknown.
  bool read_service(size_t service, ServiceAggregates& aggregates) const;
  // By code, and padded. They are valid as long as this object.
  std::span<const std::string_view> read_values(uint32_t key);
  void read_table(size_t service, const AggregateTable& table, TupleCounts& output, SlotRange slots = {});

 private:
  struct Values {
    StringList texts;
    Buffer<std::string_view> views;
  };

  std::string_view load_section(RollupSection section, ByteBuffer& bytes);

  const PartInput& file_;
  const RollupEntry& entry_;
  const RollupCells& cells_;
  ByteBuffer key_bytes_;
  StringList paths_;
  Buffer<ColumnKey> keys_;
  Buffer<NameCode> key_names_;
  Buffer<uint32_t> value_counts_;
  Buffer<uint32_t> value_offsets_;
  std::shared_ptr<const Buffer<uint32_t>> unlisted_names_;
  Buffer<uint32_t> record_offsets_;
  std::string_view records_;
  ByteBuffer value_bytes_;
  std::vector<std::unique_ptr<Values>> values_;  // By key.
  ByteBuffer table_bytes_;
};

}  // namespace wintrail::columnar
