#include "query/shard/tied_rows.h"

#include <algorithm>

#include "common/checksum.h"
#include "part/service_key.h"

namespace wintrail {

TiedRows::TiedRows(OpenGranule& granule, const ScannedPart& part, uint32_t segment_index, const LineKey& key,
                   bool is_forward)
    : is_forward_(is_forward) {
  const std::string& tenant = granule.get_slice().context.tenant;
  const std::string service_key = make_service_key(tenant, key.service);
  // The key comes from a client's cursor.
  if (get_key_tenant(service_key) != tenant) return;
  matches_ = part.reader->find_granules({.service = service_key,
                                         .min_timestamp_ns = key.timestamp_ns,
                                         .max_timestamp_ns = key.timestamp_ns,
                                         .segment_index = segment_index});
  for (const GranuleMatch& match : matches_) match_offsets_.push_back(match_offsets_.back() + match.runs[0].row_count);

  size_t open_index = SIZE_MAX;
  for (uint64_t end_offset = match_offsets_.back(); boundary_offset_ < end_offset;) {
    const uint64_t offset = (boundary_offset_ + end_offset) / 2;
    const auto [index, row] = resolve_offset(offset);
    if (std::exchange(open_index, index) != index) granule.open(part, matches_[index], {});
    const auto order =
        std::pair(granule.read_timestamps()[row], granule.read_block(row)) <=> std::pair(key.timestamp_ns, key.block);
    is_empty_ &= order != 0;
    if (is_forward ? order < 0 : order <= 0) {
      boundary_offset_ = offset + 1;
    } else {
      end_offset = offset;
    }
  }
}

std::pair<size_t, uint32_t> TiedRows::resolve_offset(uint64_t offset) const {
  const size_t index = std::ranges::upper_bound(match_offsets_, offset) - match_offsets_.begin() - 1;
  return {index, matches_[index].runs[0].first_row + (offset - match_offsets_[index])};
}

uint64_t TiedRows::get_row_number(uint64_t location) const {
  const auto match = std::ranges::lower_bound(matches_, location >> 32, {},
                                              [](const GranuleMatch& other) { return uint64_t{other.granule->index}; });
  const uint64_t offset =
      match_offsets_[match - matches_.begin()] + (static_cast<uint32_t>(location) - match->runs[0].first_row);
  return is_forward_ ? offset - boundary_offset_ + 1 : boundary_offset_ - offset;
}

std::optional<uint64_t> TiedRows::find_location(uint64_t row_number) const {
  if (row_number > (is_forward_ ? match_offsets_.back() - boundary_offset_ : boundary_offset_)) return std::nullopt;
  const auto [index, row] =
      resolve_offset(is_forward_ ? boundary_offset_ + row_number - 1 : boundary_offset_ - row_number);
  return make_row_location(matches_[index].granule->index, row);
}

OriginalRowNumbers::OriginalRowNumbers(const ScannedPart& part, std::string_view tenant, const LineKey& key,
                                       bool is_forward) {
  if (part.logged.omitted_row_count == 0) return;
  const std::shared_ptr<const TieGaps> gaps = part.reader->load_tie_gaps();
  are_known_ = gaps->omitted_row_count == part.logged.omitted_row_count;
  const auto group =
      gaps->run_lengths.find({static_cast<uint32_t>(key.block.value - part.logged.blocks.first.value), key.timestamp_ns,
                              compute_checksum(make_service_key(tenant, key.service))});
  if (group == gaps->run_lengths.end()) return;
  const std::vector<uint32_t>& lengths = group->second;
  Gap gap;
  for (size_t step = 0; step < lengths.size(); ++step) {
    const size_t index = is_forward ? step : lengths.size() - 1 - step;
    (index % 2 == 0 ? gap.previous_row_count : gap.omitted_row_count) += lengths[index];
    if (index % 2 == 1) gaps_.push_back(gap);
  }
}

uint64_t OriginalRowNumbers::convert_row_number(uint64_t row_number) const {
  if (!are_known_) return 0;
  const auto next_gap = std::ranges::lower_bound(gaps_, row_number, {}, &Gap::previous_row_count);
  return row_number + (next_gap == gaps_.begin() ? 0 : next_gap[-1].omitted_row_count);
}

}  // namespace wintrail
