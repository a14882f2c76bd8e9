// Selects the fields that a comparison counts, from the newest lines of its two sides.
#pragma once

#include <string>
#include <vector>

#include "query/gateway/query_gateway.h"

namespace wintrail {

inline constexpr uint32_t kFieldSampleSize = 300;
inline constexpr size_t kMaxSampledLineBytes = size_t{64} << 10;
// A field with a longer value is not reported.
inline constexpr size_t kMaxFieldValueBytes = 200;

// The fields that one scan counts together.
struct FieldGroup {
  std::vector<std::string> names;  // Sorted.
  std::string parsers;             // The stages that give the fields, or none for stored ones.
};

struct FieldSelection {
  std::vector<FieldGroup> groups;
  std::vector<std::string> omitted_names;
};

// The candidates are the fields of `sample`, whose lines are in `time_range`. Both samples have the format
// kLokiCategorized.
FieldSelection select_fields(const LogResult& sample, const LogResult& reference_sample, TimeRange time_range,
                             logql::Dialect dialect);

}  // namespace wintrail
