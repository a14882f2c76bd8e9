// A row that ingest has made of a JSON object ends with a marker: a field that says how the object was written, so that
// the json stage can restore each member. Clusters before format version 5 wrote none. No answer shows a marker.
//
// The path holds the EventKeys and the TimeLayout. Rows share their paths, so these take no space per row. The value
// is one byte with the number of the timestamp's fractional digits, or else the timestamp's text if it has no layout.
// Beyond kEventMarkerPrefix neither has a letter or a digit: all markers have one NameCode, and no search finds one.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "part/row.h"

namespace wintrail {

inline constexpr uint32_t kEventMarkerFormatVersion = 5;
inline constexpr std::string_view kEventMarkerPrefix = "\xfeM0";

inline bool is_event_marker(std::string_view path) { return path.starts_with(kEventMarkerPrefix); }

// The parts of a row that are not fields. Indexes kCoreNames.
enum CoreRole : uint8_t { kTimestampRole, kServiceRole, kLevelRole, kMessageRole, kNoRole };
inline constexpr std::array<std::string_view, kNoRole> kCoreNames = {"timestamp", "service", "level", "message"};

template <class Text>
struct RenamedKey {
  Text stored_key;    // The first key of a field's path.
  Text written_path;  // What the event had in its place. Empty if ingest has added the field.
};

struct EventKeys {
  // By CoreRole, the path of the member that was taken for it and is no field. Empty if there is none.
  std::array<std::string, kNoRole> paths;
  std::string line_terminator;  // What was stripped from the end of the message.
  std::vector<RenamedKey<std::string>> renamed_keys;
};

// The text of a timestamp, with placeholders for what follows from its value.
struct TimeLayout {
  static constexpr size_t kMaxTextBytes = 48;
  static constexpr char kDate = '\x01';      // YYYY-MM-DD
  static constexpr char kClock = '\x02';     // hh:mm:ss
  static constexpr char kFraction = '\x03';  // The digits after the clock or the Unix time.
  // A Unix time in nanoseconds. The next three characters stand for microseconds, milliseconds and seconds.
  static constexpr char kUnixTime = '\x04';

  std::string format_time(int64_t timestamp_ns, size_t fraction_digit_count) const;

  std::string pattern;  // Empty if the marker's value has the text.
  int32_t zone_offset_s = 0;
};

struct TimeDescription {
  TimeLayout layout;
  std::string marker_value;
  // For each byte of the text, the placeholder that it belongs to if it is a digit, or else 0.
  std::string digit_placeholders;
};

// `text` is how `timestamp_ns` was written.
TimeDescription describe_time_text(std::string_view text, int64_t timestamp_ns);

struct EventMarker {
  // Throws Failure(kCorrupt).
  static EventMarker decode_path(std::string_view path);
  std::string encode_path() const;
  // Returns the text of the row's timestamp as it was written.
  std::string restore_time_text(std::string_view marker_value, int64_t timestamp_ns) const;

  EventKeys keys;
  TimeLayout time_layout;
};

}  // namespace wintrail
