#include "query/shard/cost_history.h"

#include <algorithm>
#include <string>

#include "common/checksum.h"

namespace wintrail {
namespace {

constexpr Duration kHalfLife = 5s;

}  // namespace

uint64_t hash_query_shape(std::string_view query) {
  std::string shape;
  char open_quote = 0;
  for (size_t index = 0; index < query.size(); ++index) {
    const char character = query[index];
    if (open_quote == '"' && character == '\\') {
      ++index;
    } else if (open_quote != 0) {
      if (character == open_quote) open_quote = 0;
    } else if (character == '"' || character == '`') {
      open_quote = character;
    } else if (character < '0' || character > '9') {
      shape += character;
    }
  }
  return compute_checksum(shape);
}

void CostHistory::record_slice(uint64_t shape, TimePoint now, Duration slice_time, Duration request_time) {
  Record& record = get_record(shape, now);
  record.cpu_time += slice_time;
  record.max_request_time = std::max(record.max_request_time, request_time);
}

Duration CostHistory::predict_cpu_time(uint64_t shape, TimePoint now) {
  const Record& record = get_record(shape, now);
  if (record.answer_count == 0) return record.cpu_time;
  return std::min(record.cpu_time / (record.answer_count + 1), record.max_request_time);
}

CostHistory::Record& CostHistory::get_record(uint64_t shape, TimePoint now) {
  Record& record = records_[shape % records_.size()];
  const int64_t period_index = now.time_since_epoch() / kHalfLife;
  const int64_t divisor =
      int64_t{1} << (record.shape == shape ? std::min<int64_t>(period_index - record.period_index, 62) : 62);
  record = {shape, period_index, record.cpu_time / divisor, record.max_request_time / divisor,
            record.answer_count / divisor};
  return record;
}

}  // namespace wintrail
