#include "ingest/marker_writer.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMaxKnownMarkerCount = 32;
// What all ASCII digits have in common.
constexpr char kDigitBits = '\xf0';

}  // namespace

Field MarkerWriter::add_marker(WrittenKeys keys, std::string_view time_text, int64_t timestamp_ns) {
  TimeDescription time = describe_time_text(time_text, timestamp_ns);
  EventMarker marker{{.line_terminator = std::string(keys.line_terminator)}, time.layout};
  std::ranges::copy(keys.paths, marker.keys.paths.begin());
  for (const auto& [stored_key, written_path] : keys.renamed_keys)
    marker.keys.renamed_keys.push_back({std::string(stored_key), std::string(written_path)});
  KnownMarker* known = &last_marker_;
  const bool is_reusable = time_text.empty() || (!time.layout.pattern.empty() && time_text.size() >= sizeof(uint64_t));
  if (is_reusable) {
    if (known_markers_.size() < kMaxKnownMarkerCount) known_markers_.emplace_back();
    known = &known_markers_[added_count_++ % kMaxKnownMarkerCount];
  }
  *known = {.time_size = time_text.size(),
            .zone_offset_s = time.layout.zone_offset_s,
            .is_canonical = keys.paths == kCoreNames && keys.line_terminator.empty() && keys.renamed_keys.empty(),
            .path = marker.encode_path(),
            .value = std::move(time.marker_value),
            .keys = std::move(marker.keys)};
  for (std::string* text : {&known->path, &known->value}) text->reserve(text->size() + columnar::kPaddingBytes);
  if (is_reusable) {
    const std::string& placeholders = time.digit_placeholders;
    std::ranges::copy(time_text, known->time_text.begin());
    std::ranges::transform(placeholders, known->time_mask.begin(),
                           [](char placeholder) { return placeholder != 0 ? kDigitBits : '\xff'; });
    // A leading zero would change the unit of a Unix time.
    known->time_mask[0] = '\xff';
    if (const size_t offset = placeholders.find(TimeLayout::kClock); offset != std::string::npos)
      known->clock_offset = offset;
  }
  return {known->path, known->value};
}

}  // namespace wintrail
