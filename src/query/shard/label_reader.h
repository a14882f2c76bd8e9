// Resolves labels on all rows of the open granule at once, by the precedence of pipeline/label_names.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include "query/shard/open_granule.h"

namespace wintrail {

// The value of a label on a row that only the stages can resolve. It is not UTF-8.
inline constexpr std::string_view kUndecidedValue = "\xff";

struct LabelColumn {
  EntryValues<uint32_t> codes;
  // May repeat. values[kAbsentCode] is empty.
  std::span<const std::string_view> values;
};

LabelColumn get_absent_column();
LabelColumn get_undecided_column();
LabelColumn read_stored_column(OpenGranule& granule, const ColumnKey& key);

// The keys that may give a label its value in the open granule.
class LabelReader {
 public:
  // `label` must outlive the reader, which is valid until the next granule is opened.
  LabelReader(OpenGranule& granule, const LabelReference& label);

  // Returns the key that the label comes from, on all rows but those of get_unparsed_rows, or null.
  const ColumnKey* find_only_key() const;
  // For the only key.
  const LabelColumn& get_unparsed_rows() const { return ranks_[0].unparsed_rows; }
  LabelColumn read_column();

 private:
  // Keys of equal precedence. If a row has two of them, its value depends on their order.
  struct Rank {
    absl::InlinedVector<ColumnKey, 2> keys;  // Only those of a parser keep their paths.
    const ColumnParser* parser = nullptr;
    LabelColumn unparsed_rows = get_absent_column();
    bool has_stream_labels = false;
    std::optional<LabelColumn> computed;  // Captures, instead of keys.
  };

  void add_rank(Rank rank);
  bool has_absent_rows(const LabelColumn& column) const;
  LabelColumn read_rank_column(const Rank& rank);
  // With `is_stream_role`, only where it takes the place of a stream label, and so hides a parsed one.
  LabelColumn read_built_in_column(bool is_stream_role);
  LabelColumn overlay_column(const LabelColumn& upper, const LabelColumn& lower, bool is_conflict_undecided = false);

  OpenGranule& granule_;
  const LabelReference& label_;
  absl::InlinedVector<Rank, 2> ranks_;  // From the highest precedence down.
};

// Returns whether each record has one of the RecordTrait bits in `traits`.
EntryValues<bool> read_trait_presence(OpenGranule& granule, uint8_t traits);
// Returns whether each row has a stream label.
EntryValues<bool> read_stream_presence(OpenGranule& granule);

}  // namespace wintrail
