// Applies a query's line filters to the cells of a rollup. It is immutable, so threads may share it.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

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

  // For each filter, a bit that is set if an entry has its text, and one if it may have.
  using Mask = uint16_t;

  struct MatchedEntry {
    uint32_t entry = 0;
    uint32_t tag = 0;
    Mask mask = 0;
  };

  using TagSet = absl::flat_hash_set<uint32_t>;

  explicit FragmentFilter(std::span<const MessagePredicate> filters);

  // False if fragments decide none of the filters.
  bool is_useful() const { return !filters_.empty(); }
  // False if every row without a substring of the filters may pass them.
  bool requires_substring() const { return evaluate_mask(0) == TemplateMatch::kNever; }
  // Returns the mask of each entry.
  std::vector<Mask> match_entries(const columnar::StringList& texts, std::span<const uint32_t> tags,
                                  const CancellationFlag& is_cancelled) const;
  // Takes the entries of a rollup whose mask is not 0. Returns those that count_cell_rows needs. Both may leave out the
  // entries that its services lack. `add_unmatched_entries` appends those with the mask 0 and one of the given tags.
  static std::vector<MatchedEntry> complete_entries(
      std::vector<MatchedEntry> entries,
      absl::FunctionRef<void(const TagSet&, std::vector<MatchedEntry>&)> add_unmatched_entries);
  // Does both.
  std::vector<MatchedEntry> search_entries(const columnar::RollupFragments& fragments,
                                           const CancellationFlag& is_cancelled) const;
  // The result is only for the cells of `services`, which are ascending indexes into those of `cells`, and not empty.
  // `postings` is the rollup's posting section, unless `entries` is empty.
  CellMatches count_cell_rows(std::span<const MatchedEntry> entries, const columnar::PostingDirectory& directory,
                              const columnar::ByteBuffer& postings, const columnar::RollupCells& cells,
                              std::span<const uint32_t> services) const;

 private:
  // The rows of a cell that have a matched entry, by TemplateMatch.
  using CellTotals = std::array<uint32_t, 3>;

  struct Filter {
    std::vector<RequiredLiteral> substrings;
    uint32_t hint_bit = 0;
  };
  struct MatchedCount {
    uint32_t cell = 0;
    uint32_t tag = 0;
    uint32_t row_count = 0;
    Mask mask = 0;
  };

  uint32_t find_absent_filters(Mask mask) const;
  TemplateMatch evaluate_mask(Mask mask) const;
  void add_family_rows(Mask line_mask, std::span<const MatchedCount> matches, CellTotals& totals) const;

  std::vector<Filter> filters_;
  Mask negated_bits_ = 0;
  bool has_other_filters_ = false;
};

}  // namespace wintrail
