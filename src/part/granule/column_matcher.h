#pragma once

#include "part/codec/buffer.h"
#include "part/column.h"

namespace wintrail::columnar {

// Compares a decoded column with one value. The result is valid until the next call.
class ColumnMatcher {
 public:
  MatchColumn match_value(const Column& column, std::string_view value) {
    value_matches_.resize(column.values.size());
    std::ranges::transform(column.values, value_matches_.begin(), [&](std::string_view text) {
      return text == value ? ValueMatch::kEqual : ValueMatch::kDifferent;
    });
    value_matches_[kAbsentCode] = ValueMatch::kAbsent;
    matches_.resize(column.codes.size());
    std::ranges::transform(column.codes, matches_.begin(),
                           [matches = value_matches_.data()](uint32_t code) { return matches[code]; });
    return {column.entry_kind, matches_};
  }

 private:
  Buffer<ValueMatch> value_matches_;
  Buffer<ValueMatch> matches_;
};

}  // namespace wintrail::columnar
