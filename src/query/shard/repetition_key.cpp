#include "query/shard/repetition_key.h"

#include <bit>

#include "common/checksum.h"
#include "query/shard/count_job.h"

namespace wintrail {
namespace {

// Windows of similar length that mostly overlap usually get the same result.
TimeRange round_time_range(TimeRange range) {
  const int bit_count = std::bit_width((static_cast<uint64_t>(range.max_ns) - static_cast<uint64_t>(range.min_ns)) / 4);
  return {bit_count, range.min_ns >> bit_count};
}

}  // namespace

bool is_result_cached(const ShardQueryRequest& request) {
  const std::optional<LogScan>& log_scan = request.log_scan;
  return log_scan ? !log_scan->is_forward && !log_scan->after && log_scan->blocks.last == LogScan().blocks.last
                  : !std::ranges::all_of(request.count_scans, may_stop_early);
}

std::optional<BatchKey> make_repetition_key(const ShardQueryRequest& request, const QueryOptions& options) {
  if (!is_result_cached(request) || options.count_cache_bytes == 0) return std::nullopt;
  std::optional<LogScan> log_scan = request.log_scan;
  if (log_scan) log_scan->time_range = round_time_range(log_scan->time_range);
  std::vector<CountScan> count_scans = request.count_scans;
  for (CountScan& scan : count_scans) scan.time_range = round_time_range(scan.time_range);
  return compute_batch_key(encode_value(std::pair(request.shard, request.tenant)),
                           encode_value(std::pair(log_scan, count_scans)));
}

}  // namespace wintrail
