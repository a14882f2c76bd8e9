// Applies a query's line filters to the cells of a rollup. It is immutable, so threads may share it.
#pragma once

#include "part/rollup/fragment_section.h"
#include "query/cancellation.h"
#include "query/pipeline/predicates.h"
#include "query/shard/search_hints.h"

namespace wintrail {

class FragmentFilter {
 public:
  static constexpr uint32_t kUndecidedCount = UINT32_MAX;

  struct CellMatches {
    // By cell: how many rows pass the filters, or kUndecidedCount.
    columnar::Buffer<uint32_t> row_counts;
    SearchHints hints;
  };

  explicit FragmentFilter(std::span<const MessagePredicate> filters);

  // False if fragments decide none of the filters.
  bool is_useful() const { return !filters_.empty(); }
  // False if every row without a substring of the filters may pass them.
  bool requires_substring() const { return evaluate_mask(0) == TemplateMatch::kNever; }
  // Roughly what count_cell_rows and reading the cells take. `entry` must have fragments.
  static uint64_t estimate_cost_ns(const columnar::RollupEntry& entry);
  // The result is only for the cells of `services`, which are ascending indexes into those of `cells`.
  CellMatches count_cell_rows(const PartInput& file, const columnar::RollupEntry& entry,
                              const columnar::RollupCells& cells, std::span<const uint32_t> services,
                              const CancellationFlag& is_cancelled) const;

 private:
  // For each filter, a bit that is set if an entry has its text, and one if it may have.
  using Mask = uint16_t;

  struct Filter {
    std::vector<RequiredLiteral> substrings;
    uint32_t hint_bit = 0;
  };
  struct MatchedEntry {
    uint32_t entry = 0;
    uint32_t tag = 0;
    Mask mask = 0;
  };
  struct MatchedCount {
    uint32_t cell = 0;
    uint32_t tag = 0;
    uint32_t row_count = 0;
    Mask mask = 0;
  };

  std::vector<MatchedEntry> search_entries(const columnar::RollupFragments& fragments,
                                           const CancellationFlag& is_cancelled) const;
  uint32_t find_absent_filters(Mask mask) const;
  TemplateMatch evaluate_mask(Mask mask) const;
  uint32_t count_rows(uint32_t row_count, Mask line_mask, std::span<const MatchedCount> matches) const;

  std::vector<Filter> filters_;
  Mask negated_bits_ = 0;
  bool has_other_filters_ = false;
};

}  // namespace wintrail
