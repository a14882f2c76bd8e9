#include "query/pipeline/capture_matcher.h"

#include <algorithm>

#include "query/pipeline/regex_analysis.h"
#include "query/pipeline/regex_limits.h"

namespace wintrail {
namespace {

constexpr size_t kMaxCachedTextBytes = 2048;
constexpr size_t kMaxCacheBytes = 512 << 10;
constexpr size_t kEntryOverheadBytes = 128;

}  // namespace

CaptureMatcher::CaptureMatcher(std::shared_ptr<const RE2> regex, size_t group_count)
    : regex_(std::move(regex)), groups_(group_count), uses_cache_(are_digits_interchangeable(regex_->pattern())) {
  check_capture_size(*regex_, group_count);
}

std::span<const re2::StringPiece> CaptureMatcher::run_regex(std::string_view text) {
  const bool is_match = match_regex(*regex_, text, RE2::UNANCHORED, groups_);
  return std::span(groups_).first(is_match ? groups_.size() : 0);
}

std::span<const re2::StringPiece> CaptureMatcher::find_groups(std::string_view text) {
  if (!uses_cache_ || text.size() > kMaxCachedTextBytes) return run_regex(text);
  key_.resize(text.size());
  std::ranges::transform(text, key_.begin(), [](char byte) { return byte >= '0' && byte <= '9' ? '0' : byte; });
  const auto [entry, is_new] = cache_.try_emplace(key_);
  std::vector<Extent>& extents = entry->second;
  if (!is_new) {
    ++hit_count_;
    std::ranges::transform(extents, groups_.begin(),
                           [&](Extent extent) { return re2::StringPiece(text.data() + extent.offset, extent.size); });
    return std::span(groups_).first(extents.size());
  }
  const std::span<const re2::StringPiece> groups = run_regex(text);
  for (const re2::StringPiece group : groups) {
    extents.push_back(
        {static_cast<uint16_t>(group.empty() ? 0 : group.data() - text.data()), static_cast<uint16_t>(group.size())});
  }
  cache_byte_count_ += kEntryOverheadBytes + key_.size() + (extents.capacity() * sizeof(Extent));
  if (cache_byte_count_ > kMaxCacheBytes) {
    // A hit saves about as much as two insertions cost.
    uses_cache_ = 2 * std::exchange(hit_count_, 0) >= cache_.size();
    cache_ = {};
    cache_byte_count_ = 0;
  }
  return groups;
}

}  // namespace wintrail
