#include "query/count_merger.h"

#include <algorithm>

#include "query/series_key.h"
#include "query/work_guard.h"

namespace wintrail {

SharedBytes encode_count_result(SharedBytes counts, bool is_truncated) {
  return SharedBytes(encode_value(CountScanResult{.is_truncated = is_truncated, .counts = std::move(counts)}));
}

void CountMerger::add_result(const SharedBytes& encoded_result) {
  const auto result = decode_value<CountScanResult>(encoded_result);
  is_truncated_ |= result.is_truncated;
  encodings_.push_back(result.counts);
  charge_.add_bytes(encodings_.back().size());
  // The sum and its sources exist together, and evaluation needs memory too.
  if (charge_.get_byte_count() > std::max(memory_.get_max_bytes() / 3, merged_byte_count_ + (merged_byte_count_ / 2)))
    merge_results();
}

std::vector<std::string_view> CountMerger::list_encodings() const {
  std::vector<std::string_view> views(encodings_.size());
  std::ranges::transform(encodings_, views.begin(), &SharedBytes::get_view);
  return views;
}

void CountMerger::merge_results() {
  if (encodings_.size() == 1) return;
  const WorkGuard guard(memory_, is_cancelled_);
  SharedBytes merged(merge_encodings(list_encodings(), scan_.accumulation, is_cancelled_));
  clear();
  merged_byte_count_ = merged.size();
  encodings_.push_back(std::move(merged));
  charge_.add_bytes(merged_byte_count_);
}

SharedBytes CountMerger::encode_result() {
  merge_results();
  return encode_count_result(encodings_[0], is_truncated_);
}

void CountMerger::remove_empty_labels() {
  std::string new_key;
  for (SharedBytes& encoded : encodings_) {
    // A key with an empty label has these bytes.
    if (encoded.get_view().find("=\xff") == std::string_view::npos) continue;
    std::string rewritten;
    rewritten.reserve(encoded.size());
    visit_encoded_series(encoded.get_view(), [&](std::string_view key, std::string_view log) {
      check_cancellation(is_cancelled_);
      if (key.starts_with(kErrorKeyPrefix)) return append_encoded_series(rewritten, key, log);
      new_key.clear();
      visit_key_labels(key,
                       [&](std::string_view name, std::string_view value) { append_key_label(new_key, name, value); });
      append_encoded_series(rewritten, new_key, log);
    });
    // Frees the source before the sort makes its copy.
    encoded = {};
    encoded = SharedBytes(sort_encoded_series(std::move(rewritten), is_cancelled_));
  }
}

void CountMerger::visit_series(SeriesVisitor visit) const {
  visit_merged_series(list_encodings(), scan_.accumulation, is_cancelled_, visit);
}

void CountMerger::clear() {
  encodings_.clear();
  std::exchange(charge_, MemoryCharge(memory_));
  merged_byte_count_ = 0;
}

}  // namespace wintrail
