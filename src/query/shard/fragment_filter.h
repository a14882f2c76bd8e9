// Applies a query's line filters to the row sets of summaries. It searches each dictionary entry at most about once,
// and only if a summary has it. One serves all the slices of a job. Thread-safe.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <optional>

#include "query/pipeline/predicates.h"
#include "query/shard/template_cache.h"

namespace wintrail {

// What a summary proves about the rows that it does not decide. Bit i is for the plan's line filter i.
struct SearchHints {
  uint32_t absent_filters = 0;             // No message has one of its substrings.
  uint32_t filters_absent_from_lines = 0;  // No further line of a message does.
};

class FragmentFilter {
 public:
  // For each filter, a bit that is set if an entry has its text, and one if it may have.
  using Mask = uint16_t;

  explicit FragmentFilter(std::span<const MessagePredicate> filters);

  // False if summaries decide none of the filters.
  bool is_useful() const { return !filters_.empty(); }
  // Returns how many rows of each of `row_sets`, which are indexes into the summary's, pass the filters, or
  // std::nullopt if the fragments do not decide that. Sets `hints` for those rows. The summary must have a dictionary.
  std::optional<std::vector<uint32_t>> count_rows(const TemplateCache::Summary& summary,
                                                  std::span<const uint32_t> row_sets, SearchHints& hints);

 private:
  struct Filter {
    std::vector<RequiredLiteral> substrings;
    uint32_t hint_bit = 0;
  };
  struct MatchedCount {
    FragmentPosition position;
    Mask mask = 0;
    uint32_t row_count = 0;
  };
  // By entry, or 0 if it has not been searched. It lacks entries that were added long after it was made.
  using KnownMasks = std::vector<std::atomic<Mask>>;

  KnownMasks& find_known_masks(const std::shared_ptr<TemplateCache::SharedDictionary>& dictionary);
  std::vector<Mask> search_entries(const FragmentDictionary& dictionary, std::span<const uint32_t> entries) const;
  // Calls visit(index, mask) for each of `count` entries whose mask has a filter's bit.
  template <class GetEntry, class Visit>
  void visit_matches(const FragmentDictionary& dictionary, KnownMasks& known, size_t count, GetEntry get_entry,
                     Visit visit) const;
  uint32_t find_absent_filters(Mask mask) const;
  TemplateMatch evaluate_mask(Mask mask) const;
  std::optional<uint32_t> count_set_rows(const FragmentDictionary& dictionary, std::span<const FragmentCount> counts,
                                         uint32_t row_count, Mask line_mask, std::span<MatchedCount> matches) const;

  std::vector<Filter> filters_;
  Mask negated_bits_ = 0;
  bool has_other_filters_ = false;

  std::mutex mutex_;
  absl::node_hash_map<std::shared_ptr<TemplateCache::SharedDictionary>, KnownMasks> known_masks_;
};

}  // namespace wintrail
