#include "part/rollup/rollup_merger.h"

#include <absl/container/flat_hash_set.h>

namespace wintrail::columnar {
namespace {

constexpr uint32_t kUnmapped = UINT32_MAX;
constexpr size_t kMaxTableCount = 6;

// A bit for each key of the current service.
using KeySet = uint64_t;
constexpr size_t kMaxKeyCount = 64;

// A decoded rollup, and the ids that the writer has given to its elements.
class SourceRollup {
 public:
  struct Posting {
    uint32_t entry;
    uint32_t row_count;
  };

  SourceRollup(const PartInput& file, const RollupEntry& entry)
      : cells(file, entry), fragments(file, entry, cells), aggregates(file, entry, cells) {
    posting_offsets_.assign(cells.get_cell_count() + 1, 0);
    const uint32_t entry_count = fragments.get_tags().size();
    for (uint32_t index = 0; index < entry_count; ++index)
      fragments.visit_postings(index, [&](uint32_t cell, uint32_t) { ++posting_offsets_[cell + 1]; });
    // While the postings are placed, each offset advances from the start of its cell to that of the next.
    postings_.resize(convert_counts_to_offsets(posting_offsets_));
    for (uint32_t index = 0; index < entry_count; ++index) {
      fragments.visit_postings(index, [&](uint32_t cell, uint32_t row_count) {
        postings_[posting_offsets_[cell + 1]++] = {index, row_count};
      });
    }
  }

  std::span<const Posting> get_postings(uint32_t cell) const {
    return postings_.get_span(posting_offsets_[cell], posting_offsets_[cell + 1] - posting_offsets_[cell]);
  }

  void update_generation(const RollupWriter& writer) {
    if (std::exchange(generation_, writer.get_generation()) == writer.get_generation()) return;
    class_ids_.assign(cells.levels.size(), kUnmapped);
    entry_ids_.assign(fragments.get_tags().size(), kUnmapped);
    key_ids_.assign(aggregates.get_keys().size(), kUnmapped);
    value_ids_.clear();
    value_ids_.resize(key_ids_.size());
  }
  uint32_t map_class(uint32_t row_class, CellWriter& writer) {
    uint32_t& id = class_ids_[row_class];
    return id != kUnmapped ? id : id = writer.intern_class(cells.levels[row_class], cells.tags[row_class]);
  }
  uint32_t map_entry(uint32_t entry, FragmentWriter& writer) {
    uint32_t& id = entry_ids_[entry];
    return id != kUnmapped
               ? id
               : id = writer.get_dictionary().intern(fragments.get_text(entry), fragments.get_tags()[entry]);
  }
  uint32_t map_key(uint32_t key, AggregateWriter& writer) {
    uint32_t& id = key_ids_[key];
    return id != kUnmapped ? id : id = writer.intern_key(aggregates.get_keys()[key]);
  }
  uint32_t map_value(uint32_t key, uint32_t code, AggregateWriter& writer) {
    if (code == kAbsentCode) return 0;
    if (value_ids_[key].empty()) value_ids_[key].assign(aggregates.read_values(key).size(), kUnmapped);
    uint32_t& id = value_ids_[key][code];
    return id != kUnmapped ? id : id = writer.intern_value(map_key(key, writer), aggregates.read_values(key)[code]);
  }

  RollupCells cells;
  Buffer<uint64_t> byte_counts = cells.read_byte_counts();
  RollupFragments fragments;
  RollupAggregates aggregates;

 private:
  Buffer<uint32_t> posting_offsets_;
  Buffer<Posting> postings_;
  uint64_t generation_ = 0;
  Buffer<uint32_t> class_ids_;
  Buffer<uint32_t> entry_ids_;
  Buffer<uint32_t> key_ids_;
  std::vector<Buffer<uint32_t>> value_ids_;
};

struct SourceCursor {
  explicit SourceCursor(RollupSource source) : remaining(source) { open_next_rollup(); }

  std::string_view get_service() const { return rollup->cells.services[service]; }
  void open_next_rollup() {
    rollup.reset();
    service = 0;
    if (remaining.rollups.empty()) return;
    rollup = std::make_unique<SourceRollup>(*remaining.file, remaining.rollups[0]);
    remaining.rollups = remaining.rollups.subspan(1);
  }
  void advance_service() {
    if (++service == rollup->cells.services.size()) return open_next_rollup();
    check_format(rollup->cells.services[service - 1] < get_service(), "the services of a rollup are not sorted");
  }
  // Returns the table that has most of `keys`, or null if none has any.
  const AggregateTable* find_table(KeySet keys, KeySet& covered_keys) const {
    const AggregateTable* best = nullptr;
    KeySet best_keys = 0;
    for (size_t index = 0; index < table_keys.size(); ++index) {
      if (std::popcount(table_keys[index] & keys) <= std::popcount(best_keys)) continue;
      best = &aggregates.tables[index];
      best_keys = table_keys[index] & keys;
    }
    covered_keys = best_keys | (keys & ~varying_keys);
    return best;
  }

  RollupSource remaining;
  std::unique_ptr<SourceRollup> rollup;  // Null at the end.
  uint32_t service = 0;
  // Of the current service.
  ServiceAggregates aggregates;
  std::vector<KeySet> table_keys;
  KeySet varying_keys = 0;
};

class RollupMerger {
 public:
  explicit RollupMerger(RollupWriter& writer) : writer_(writer) {}

  // All of `sources` are at the same service.
  void add_service(std::span<SourceCursor* const> sources) {
    writer_.begin_service(sources[0]->get_service());
    for (SourceCursor* source : sources) {
      source->rollup->update_generation(writer_);
      add_cells(*source);
      if (writer_.is_service_dropped()) return;
    }
    for (SourceCursor* source : sources) add_fragments(*source);
    if (!list_keys(sources)) return writer_.get_aggregates().drop_service();
    KeySet covered_keys = 0;
    for (const KeySet keys : choose_tables(sources)) {
      add_table(sources, keys);
      covered_keys |= keys;
    }
    AggregateWriter& aggregates = writer_.get_aggregates();
    for (size_t bit = 0; bit < keys_.size(); ++bit) {
      if (((covered_keys >> bit) & 1) == 0) aggregates.add_uncovered_name(aggregates.get_key_name_hash(keys_[bit]));
    }
  }

 private:
  void add_cells(SourceCursor& source) {
    RollupCells& cells = source.rollup->cells;
    CellWriter& output = writer_.get_cells();
    const std::span<const uint64_t> byte_counts = source.rollup->byte_counts;
    uint64_t row_count = 0;
    for (uint32_t index = cells.cell_offsets[source.service]; index < cells.cell_offsets[source.service + 1]; ++index) {
      CellWriter::Cell& cell = output.get_cell(find_cell(source, index));
      cell.row_count += cells.row_counts[index];
      cell.byte_count += byte_counts[index];
      row_count += cells.row_counts[index];
    }
    row_count == 0 ? writer_.drop_service() : writer_.add_service_rows(row_count);
  }

  uint32_t find_cell(SourceCursor& source, uint32_t index) {
    const RollupCells& cells = source.rollup->cells;
    CellWriter& output = writer_.get_cells();
    return output.find_cell(cells.slots[index], source.rollup->map_class(cells.classes[index], output));
  }

  void add_fragments(SourceCursor& source) {
    SourceRollup& rollup = *source.rollup;
    FragmentWriter& output = writer_.get_fragments();
    if (!rollup.fragments.covers_service(source.service)) output.drop_service();
    if (!output.is_service_covered()) return;
    const std::span<const uint32_t> offsets = rollup.cells.cell_offsets;
    for (uint32_t index = offsets[source.service]; index < offsets[source.service + 1]; ++index) {
      const uint32_t cell = find_cell(source, index);
      for (const auto [entry, row_count] : rollup.get_postings(index)) {
        const uint32_t id = rollup.map_entry(entry, output);
        rollup.fragments.get_tags()[entry] == kLineWordTag ? output.add_line_word(id)
                                                           : output.add_count(id, cell, row_count);
      }
    }
    output.check_service_size(writer_.get_service_row_count());
  }

  // Returns 0 for a key beyond kMaxKeyCount, which becomes uncovered.
  KeySet find_key_bit(SourceCursor& source, uint32_t key) {
    AggregateWriter& output = writer_.get_aggregates();
    const uint32_t id = source.rollup->map_key(key, output);
    const size_t bit = std::ranges::find(keys_, id) - keys_.begin();
    if (bit == kMaxKeyCount) {
      output.add_uncovered_name(output.get_key_name_hash(id));
      return 0;
    }
    if (bit == keys_.size()) keys_.push_back(id);
    return KeySet{1} << bit;
  }

  // Sets keys_, and the key sets of each source. Returns false if the keys of one are unknown.
  bool list_keys(std::span<SourceCursor* const> sources) {
    AggregateWriter& output = writer_.get_aggregates();
    keys_.clear();
    uncovered_names_.clear();
    for (SourceCursor* source : sources) {
      if (!source->rollup->aggregates.read_service(source->service, source->aggregates)) return false;
      output.add_uncovered_names(source->rollup->aggregates.get_unlisted_names());
      for (const uint32_t hash : source->aggregates.uncovered_names) {
        if (uncovered_names_.insert(hash).second) output.add_uncovered_name(hash);
      }
      for (const ServiceAggregates::Constant& constant : source->aggregates.constants)
        find_key_bit(*source, constant.key);
      source->table_keys.clear();
      source->varying_keys = 0;
      for (const AggregateTable& table : source->aggregates.tables) {
        KeySet& keys = source->table_keys.emplace_back();
        for (const uint32_t key : table.keys) keys |= find_key_bit(*source, key);
        source->varying_keys |= keys;
      }
    }
    return true;
  }

  // Each table of a source is a candidate, and keeps the keys that every source can give together.
  std::vector<KeySet> choose_tables(std::span<SourceCursor* const> sources) const {
    KeySet usable_keys = 0;
    for (size_t bit = 0; bit < keys_.size(); ++bit) {
      if (!uncovered_names_.contains(writer_.get_aggregates().get_key_name_hash(keys_[bit])))
        usable_keys |= KeySet{1} << bit;
    }
    KeySet constant_keys = usable_keys;
    for (const SourceCursor* source : sources) constant_keys &= ~source->varying_keys;
    std::vector<KeySet> candidates = {constant_keys};
    for (const SourceCursor* source : sources) {
      for (const KeySet keys : source->table_keys) candidates.push_back((keys & usable_keys) | constant_keys);
    }
    std::ranges::sort(candidates);
    candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
    for (KeySet& keys : candidates) {
      for (const SourceCursor* source : sources) source->find_table(keys, keys);
    }
    std::ranges::sort(candidates, {}, [](KeySet keys) { return std::pair(-std::popcount(keys), keys); });
    KeySet covered_keys = 0;
    std::vector<KeySet> tables;
    for (const KeySet keys : candidates) {
      if ((keys & ~covered_keys) == 0 || tables.size() == kMaxTableCount) continue;
      tables.push_back(keys);
      covered_keys |= keys;
    }
    return tables;
  }

  void add_table(std::span<SourceCursor* const> sources, KeySet key_set) {
    std::vector<uint32_t> keys;
    for (KeySet bits = key_set; bits != 0; bits &= bits - 1) keys.push_back(keys_[std::countr_zero(bits)]);
    AggregateWriter::Table& table = writer_.get_aggregates().add_table(keys);
    for (SourceCursor* source : sources) {
      if (!table.is_too_large()) add_table_counts(*source, key_set, table);
    }
  }

  void add_table_counts(SourceCursor& source, KeySet key_set, AggregateWriter::Table& table) {
    SourceRollup& rollup = *source.rollup;
    AggregateWriter& output = writer_.get_aggregates();
    // A tuple has a spare element at its end, for the keys that the table lacks.
    const auto find_column = [&](uint32_t key) -> uint32_t {
      return 1 + (std::ranges::find(table.get_keys(), rollup.map_key(key, output)) - table.get_keys().begin());
    };
    const size_t width = 1 + table.get_keys().size();
    tuple_.assign(width + 1, 0);
    for (const auto [key, code] : source.aggregates.constants)
      tuple_[find_column(key)] = rollup.map_value(key, code, output);

    KeySet covered_keys = 0;
    const AggregateTable* const source_table = source.find_table(key_set, covered_keys);
    const std::span<const uint32_t> source_keys = source_table != nullptr ? source_table->keys : std::span<uint32_t>();
    counts_.tuples.clear();
    counts_.counts.clear();
    if (source_table != nullptr) {
      rollup.aggregates.read_table(source.service, *source_table, counts_);
    } else {
      const RollupCells& cells = rollup.cells;
      for (uint32_t cell = cells.cell_offsets[source.service]; cell < cells.cell_offsets[source.service + 1]; ++cell) {
        counts_.counts.push_back(
            {cells.slots[cell], static_cast<uint32_t>(counts_.tuples.size()), cells.row_counts[cell]});
        counts_.tuples.push_back(cells.classes[cell]);
      }
    }
    columns_.resize(source_keys.size());
    std::ranges::transform(source_keys, columns_.begin(), find_column);
    tuple_ids_.clear();
    for (const uint32_t* code = counts_.tuples.begin(); code != counts_.tuples.end();) {
      tuple_[0] = rollup.map_class(*code++, writer_.get_cells());
      for (size_t index = 0; index < columns_.size(); ++index, ++code) {
        if (columns_[index] < width) tuple_[columns_[index]] = rollup.map_value(source_keys[index], *code, output);
      }
      tuple_ids_.push_back(table.intern_tuple(tuple_.get_span(0, width)));
    }
    for (const TupleCount& count : counts_.counts)
      table.add_count(count.slot, tuple_ids_[count.tuple], count.row_count);
  }

  RollupWriter& writer_;
  // Of the current service: the ids of its keys by bit, and the names that a source lists as uncovered.
  std::vector<uint32_t> keys_;
  absl::flat_hash_set<uint32_t> uncovered_names_;
  TupleCounts counts_;
  Buffer<uint32_t> tuple_;
  Buffer<uint32_t> columns_;
  Buffer<uint32_t> tuple_ids_;
};

}  // namespace

void merge_rollups(std::span<const RollupSource> sources, RollupWriter& writer,
                   const std::function<void()>& check_cancellation) {
  std::vector<SourceCursor> cursors(sources.begin(), sources.end());
  RollupMerger merger(writer);
  for (std::vector<SourceCursor*> active;; active.clear()) {
    check_cancellation();
    for (SourceCursor& cursor : cursors) {
      if (!cursor.rollup) continue;
      const auto order =
          active.empty() ? std::strong_ordering::less : cursor.get_service() <=> active[0]->get_service();
      if (order < 0) active.clear();
      if (order <= 0) active.push_back(&cursor);
    }
    if (active.empty()) return;
    merger.add_service(active);
    for (SourceCursor* cursor : active) cursor->advance_service();
  }
}

}  // namespace wintrail::columnar
