// A coordinator's marker, which it keeps both on its disk and in the store, and advances every few seconds: on the
// disk first. A disk whose marker is behind the store's is an old copy. One that is more than a step ahead belongs to
// a history that the store has lost.
#pragma once

#include <optional>
#include <string>

#include "common/ids.h"
#include "coordination/key_value_store.h"
#include "disk/file_system.h"

namespace wintrail {

// Outside any cluster's key prefix, so that a store that holds only markers counts as empty.
inline constexpr std::string_view kMarkerKeyPrefix = "/wintrail-coordinators/";

struct MemberMarker {
  uint32_t format_version = 1;
  ClusterId cluster_id;
  std::string name;
  uint64_t sequence = 0;
};

// `stored_sequence` is 0 if the store has no marker.
inline bool is_marker_current(const MemberMarker& marker, uint64_t stored_sequence) {
  return marker.sequence == stored_sequence || marker.sequence == stored_sequence + 1;
}

std::string encode_marker(const MemberMarker& marker);
// Throws Failure(kCorrupt).
MemberMarker decode_marker(std::string_view bytes);

// std::nullopt if the file is missing or damaged.
std::optional<MemberMarker> load_marker(FileSystem& file_system, const std::string& data_directory);
void save_marker(FileSystem& file_system, const std::string& data_directory, const MemberMarker& marker);

}  // namespace wintrail
