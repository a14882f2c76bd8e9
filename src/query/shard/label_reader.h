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

LabelColumn get_undecided_column();
LabelColumn read_stored_column(OpenGranule& granule, const ColumnKey& key);

// The keys that may give a label its value in the open granule.
class LabelReader {
 public:
  // `label` must outlive the reader, which is valid until the next granule is opened.
  LabelReader(OpenGranule& granule, const LabelReference& label);

  // Returns the key whose column is exactly the label, or null.
  const ColumnKey* find_only_key() const;
  LabelColumn read_column();

 private:
  // If a row has two keys of the best rank among its keys, its value depends on their order.
  struct RankedKey {
    ColumnKey key;
    uint32_t rank = 0;
  };

  LabelColumn read_key_column(const ColumnKey& key);
  LabelColumn read_built_in_column();
  LabelColumn overlay_column(const LabelColumn& upper, const LabelColumn& lower, bool is_conflict_undecided);

  OpenGranule& granule_;
  const LabelReference& label_;
  absl::InlinedVector<RankedKey, 2> keys_;  // In ascending rank.
};

// Returns whether each row has a stream label.
EntryValues<bool> read_stream_presence(OpenGranule& granule);

}  // namespace wintrail
