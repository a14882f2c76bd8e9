#include "server/label_queries.h"

#include <algorithm>

#include "query/gateway/sized_work.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

// A field with more values than this is an id, which is not worth reading to the end.
constexpr uint64_t kSufficientValueCount = 50'000;

}  // namespace

Task<Result<LabelCountResult>> count_label_values(QueryGateway& gateway, const QueryParameters& parameters,
                                                  std::string name, uint32_t limit) {
  Result<LabelCountResult> counted = co_await gateway.count_labels({.query = parameters.get_optional_query(),
                                                                    .time_range = parameters.get_label_time_range(),
                                                                    .labels = {.names = {std::move(name)}},
                                                                    .sufficient_series_count = kSufficientValueCount,
                                                                    .dialect = parameters.get_dialect()},
                                                                   parameters.get_read_options());
  if (!counted) co_return counted;
  const size_t work_bytes = 100 * counted->counts.size();
  co_return co_await run_sized_work(gateway.get_runtime(), work_bytes, [result = std::move(*counted), limit]() mutable {
    std::vector<LabelCount> values;
    for (const LabelCount& count : result.counts) {
      visit_key_labels(count.key,
                       [&](auto, std::string_view value) { values.push_back({std::string(value), count.line_count}); });
    }
    std::ranges::sort(
        values, {}, [](const LabelCount& value) { return std::pair(~value.line_count, std::string_view(value.key)); });
    result.are_counts_complete = !result.is_truncated;
    result.is_truncated |= values.size() > limit;
    values.resize(std::min<size_t>(values.size(), limit));
    result.counts = std::move(values);
    return std::move(result);
  });
}

Task<Result<LabelCountResult>> list_label_names(QueryGateway& gateway, const QueryParameters& parameters) {
  return gateway.count_labels({.query = parameters.get_optional_query(),
                               .time_range = parameters.get_label_time_range(),
                               .labels = {.mode = LabelSelection::Mode::kLabelNames},
                               .dialect = parameters.get_dialect()},
                              parameters.get_read_options());
}

}  // namespace wintrail
