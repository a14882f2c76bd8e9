#include "query/count_merger.h"

#include "query/encoded_counts.h"

namespace wintrail {

SharedBytes encode_count_result(const CountScan& scan, std::string counts, bool is_truncated) {
  CountScanResult result{.is_truncated = is_truncated};
  if (scan.accepts_bucket_logs || scan.accumulation != Accumulation::kCount) {
    result.counts = SharedBytes(std::move(counts));
  } else {
    result.version_1_counts = SharedBytes(convert_counts_to_version_1(counts));
  }
  return SharedBytes(encode_value(result));
}

void CountMerger::add_result(const SharedBytes& encoded_result) {
  const auto result = decode_value<CountScanResult>(encoded_result);
  is_truncated_ |= result.is_truncated;
  table_.add_encoded_counts(convert_counts_from_version_1(result.version_1_counts.get_view()));
  table_.add_encoded_counts(result.counts.get_view());
}

}  // namespace wintrail
