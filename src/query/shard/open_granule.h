// The granule that a scan is at: its reader, the memory for what is computed from its columns, and the cost so far.
#pragma once

#include <array>
#include <memory>
#include <memory_resource>
#include <span>
#include <vector>

#include "part/codec/byte_lookup.h"
#include "part/codec/simd.h"
#include "query/pipeline/scan_plan.h"
#include "query/shard/alias_fields.h"
#include "query/shard/granule_charge.h"
#include "query/shard/scan_job.h"
#include "query/work_guard.h"

namespace wintrail {

struct ScannedPart {
  ScannedPart(ScanContext& context, const VisiblePart& visible)
      : logged(visible.part), mask(visible.mask.get()), reader(context.caches->open_parts.open_part(visible)) {}

  // These three describe the granule of `match`, or the whole part if that is null.
  RowTraits get_traits(const GranuleMatch* match) const {
    return match != nullptr ? match->granule->traits : reader->load_traits();
  }
  // True if `label` is the built-in service or level on all rows.
  bool is_label_in_index(const LabelReference& label, const GranuleMatch* match) const;
  bool is_filter_in_index(const ColumnFilter& filter, const GranuleMatch* match) const;

  bool has_masked_rows(const Granule& granule) const {
    return mask != nullptr && mask->contains_granule(granule.index);
  }

  const LoggedPart& logged;
  // Deleted rows, or null. Indexes, summaries and caches include them; only GranuleScanner::select_rows does not.
  const RowMask* mask;
  std::shared_ptr<const CachingPartReader> reader;
};

struct RowRange {
  uint32_t first = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - first; }
};

inline constexpr RowRange kAllRows{0, UINT32_MAX};
inline constexpr BlockRange kAllBlocks{BlockNumber(0), BlockNumber(UINT64_MAX)};

// In ascending order.
using RowList = std::vector<uint32_t>;

// Keeps the rows for which `is_kept` holds, without a branch that depends on the data.
template <class Predicate>
void keep_rows(RowList& rows, Predicate is_kept) {
  uint32_t* next = rows.data();
  for (const uint32_t row : rows) {
    *next = row;
    next += is_kept(row) ? 1 : 0;
  }
  rows.resize(next - rows.data());
}

// An EntryKind, or none if the whole granule is one entry.
using EntryScope = std::optional<EntryKind>;

// Returns the widest scope whose entries lie within those of both.
inline EntryScope intersect_scopes(EntryScope left, EntryScope right) {
  return !left ? right : !right || left == right ? left : EntryKind::kRow;
}

// A value for each row, stored once for each entry. With kRow, only those of OpenGranule::get_rows() are defined.
template <class Value>
struct EntryValues {
  EntryScope scope;
  std::span<const Value> values;
};

// Sets outputs[i] to function(inputs[i]...) for each i of `range`.
template <class Output, class Function, class... Inputs>
WINTRAIL_KERNEL void transform_entries(RowRange range, Output* __restrict outputs, Function function,
                                       const Inputs*... inputs) {
  for (size_t entry = range.first; entry < range.end; ++entry) outputs[entry] = function(inputs[entry]...);
}

// For one thread. All results are valid until the next granule is opened.
class OpenGranule {
 public:
  explicit OpenGranule(Slice& slice);
  OpenGranule(const OpenGranule&) = delete;
  OpenGranule& operator=(const OpenGranule&) = delete;
  ~OpenGranule();

  // Reads nothing. The arguments must outlive the calls that follow. The scan needs no row outside `rows`.
  void open(const ScannedPart& part, const GranuleMatch& match, RowRange rows);
  // For a granule that describes the rows of `columns`; see GranuleReader::open_columns.
  void attach_columns(ColumnProvider& columns);
  // Closes the granule, and keeps its decoded columns until the slice ends or keeps another.
  void keep_decoded_columns();

  Slice& get_slice() const { return slice_; }
  const ScannedPart& get_part() const { return *part_; }
  const GranuleMatch& get_match() const { return *match_; }
  const Granule& get_index() const { return *match_->granule; }
  std::span<const ServiceRun> get_runs() const { return match_->runs; }
  RowRange get_rows() const { return rows_; }
  // The rows for which columns of captures and formats are computed, or null, which leaves those undecided.
  const RowList* get_selected_rows() const { return selected_rows_; }
  // From here until the next call or granule, `rows` must exist, and may only lose rows.
  void set_selected_rows(const RowList& rows) {
    selected_rows_ = &rows;
    results_.clear();
  }
  bool has_reader() const { return reader_ != nullptr; }
  GranuleReader& get_reader();

  // The copy lives as long as the results of allocate_array.
  std::string_view copy_text(std::string_view text) {
    const std::span<char> copy = allocate_array<char>(text.size());
    return {copy.data(), text.copy(copy.data(), copy.size())};
  }

  std::span<const int64_t> read_timestamps();
  BlockNumber read_block(uint32_t row);
  // See AliasFields.
  BlockNumber find_first_alias_block(std::string_view service_key, std::string_view value) {
    return alias_fields_.find_first_block(part_->logged, *part_->reader, service_key, value);
  }
  // An unwrap stage reads its column twice: as a filter, and for the samples.
  std::optional<NumberColumn> read_number_column(const ColumnKey& key);
  // These two are valid until the next call of either.
  std::string_view read_message(uint32_t row);
  Row read_row(uint32_t row);
  // False only if the further lines of the messages lack `substring`. It keeps the words of an unmerged part's lines,
  // which has no rollup to tell that.
  bool may_lines_contain(const RequiredLiteral& substring);
  // Searches all rows once. The result stays with the granule's cached index page.
  bool has_row_with_id_after_escape();
  // Restarts the WorkGuard's limits, which apply to each value of a column as to a line.
  void begin_value(std::string_view value) {
    guard_.begin_step();
    WorkGuard::add_input_bytes(value.size());
  }

  // True once reading rows has taken so long that the rest of the granule belongs in another step.
  bool is_step_over();

  // The result is padded.
  template <class Value>
  std::span<Value> allocate_array(size_t size) {
    return {static_cast<Value*>(arena_.allocate((size * sizeof(Value)) + columnar::kPaddingBytes, alignof(Value))),
            size};
  }

  // Returns compute(), which runs once for each `key` and selection of rows.
  template <class Compute, class Value = std::invoke_result_t<Compute>>
  Value load_result(const void* key, Compute compute) {
    static_assert(std::is_trivially_destructible_v<Value>);
    for (const auto& [known_key, result] : results_) {
      if (known_key == key) return *static_cast<const Value*>(result);
    }
    const Value* const result = std::construct_at(allocate_array<Value>(1).data(), compute());
    results_.emplace_back(key, result);
    return *result;
  }

  // Returns the entries of `entries` that are defined.
  template <class Value>
  RowRange get_defined_entries(EntryValues<Value> entries) const {
    return entries.scope == EntryKind::kRow ? rows_ : RowRange{0, static_cast<uint32_t>(entries.values.size())};
  }

  // Returns function(value) for each entry.
  template <class Value, class Function, class Mapped = std::invoke_result_t<Function, Value>>
  EntryValues<Mapped> map_entries(EntryValues<Value> entries, Function function) {
    Mapped* const mapped = allocate_array<Mapped>(entries.values.size()).data();
    const RowRange range = get_defined_entries(entries);
    columnar::run_kernel<transform_entries<Mapped, Function, Value>>(range, mapped, function, entries.values.data());
    slice_.add_cost(range.size());
    return {entries.scope, {mapped, entries.values.size()}};
  }

  // Returns the value of each entry of `scope`, which must be a result of intersect_scopes with that of `entries`.
  template <class Value>
  std::span<const Value> expand_entries(EntryValues<Value> entries, EntryScope scope) {
    if (entries.scope == scope) return entries.values;
    if (entries.scope && sizeof(Value) == 1) {
      const std::span row_entries = get_reader().read_row_entries(*entries.scope);
      const std::span expanded = allocate_array<Value>(row_entries.size());
      columnar::look_up_bytes({reinterpret_cast<const uint8_t*>(entries.values.data()), entries.values.size()},
                              row_entries.subspan(rows_.first, rows_.size()),
                              reinterpret_cast<uint8_t*>(&expanded[rows_.first]));
      slice_.add_cost(rows_.size());
      return expanded;
    }
    if (entries.scope) {
      return map_entries(EntryValues<uint32_t>{scope, get_reader().read_row_entries(*entries.scope)},
                         [values = entries.values.data()](uint32_t entry) { return values[entry]; })
          .values;
    }
    const std::span expanded = allocate_array<Value>(
        scope == EntryKind::kRow ? get_index().row_count : get_reader().read_entry_row_counts(*scope).size());
    std::ranges::fill(expanded, entries.values[0]);
    return expanded;
  }

  // Like expand_entries to kRow, but only the values of `rows` are defined.
  template <class Value>
  std::span<const Value> expand_to_rows(EntryValues<Value> entries, std::span<const uint32_t> rows) {
    if (!entries.scope || entries.scope == EntryKind::kRow || 2 * rows.size() > rows_.size())
      return expand_entries(entries, EntryKind::kRow);
    const std::span expanded = allocate_array<Value>(get_index().row_count);
    const uint32_t* const row_entries = get_reader().read_row_entries(*entries.scope).data();
    for (const uint32_t row : rows) expanded[row] = entries.values[row_entries[row]];
    return expanded;
  }

  // Returns function(left value, right value) for each entry of the intersection of the scopes.
  template <class Left, class Right, class Function, class Combined = std::invoke_result_t<Function, Left, Right>>
  EntryValues<Combined> combine_entries(EntryValues<Left> left, EntryValues<Right> right, Function function) {
    if (!left.scope)
      return map_entries(right, [&, value = left.values[0]](Right other) { return function(value, other); });
    if (!right.scope)
      return map_entries(left, [&, value = right.values[0]](Left other) { return function(other, value); });
    const EntryScope scope = intersect_scopes(left.scope, right.scope);
    left = {scope, expand_entries(left, scope)};
    right = {scope, expand_entries(right, scope)};
    Combined* const combined = allocate_array<Combined>(left.values.size()).data();
    const RowRange range = get_defined_entries(left);
    columnar::run_kernel<transform_entries<Combined, Function, Left, Right>>(range, combined, function,
                                                                             left.values.data(), right.values.data());
    slice_.add_cost(range.size());
    return {scope, {combined, left.values.size()}};
  }

 private:
  // The allocator would take a lock for a block of this size, for each granule.
  using ArenaBlock = std::array<std::byte, size_t{256} << 10>;

  static std::unique_ptr<ArenaBlock>& get_spare_block();

  void begin_row_read();

  Slice& slice_;
  WorkGuard guard_{slice_.context.memory, slice_.context.is_cancelled};
  const ScannedPart* part_ = nullptr;
  const GranuleMatch* match_ = nullptr;
  RowRange rows_;
  const RowList* selected_rows_ = nullptr;
  std::vector<std::pair<const void*, const void*>> results_;
  GranuleReader* reader_ = nullptr;  // Null until the granule is first read.
  std::optional<GranuleCharge> charge_;
  std::span<const int64_t> timestamps_;
  std::span<const uint32_t> block_indexes_;
  std::optional<std::pair<ColumnSource, uint32_t>> number_key_;
  std::optional<NumberColumn> number_column_;
  AliasFields alias_fields_;
  std::unique_ptr<ArenaBlock> first_block_;
  std::pmr::monotonic_buffer_resource arena_{first_block_->data(), first_block_->size()};

  // Since the first row was read. The costs are values of Slice::remaining_ns.
  std::optional<TimePoint> first_row_time_;
  int64_t remaining_ns_at_first_row_ = 0;
  int64_t remaining_ns_at_clock_read_ = 0;
};

}  // namespace wintrail
