#include "part/event_marker.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/result.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int32_t kDaySeconds = 86'400;
constexpr int64_t kMaxLayoutTimeNs = INT64_MAX - (kSecondNs * 2 * kDaySeconds);
constexpr size_t kMaxFractionDigitCount = 9;
constexpr int kUnixUnitCount = 4;
// Each 0 stands for a digit.
constexpr std::string_view kDateShape = "0000-00-00";
constexpr std::string_view kClockShape = "00:00:00";

// In a path, an ASCII byte has this bit set. Any other byte is kEscape and two nibbles, as all bytes are in a value.
constexpr uint8_t kHighBit = 0x80;
constexpr uint8_t kFirstEscapedByte = 0x7e;
constexpr char kEscape = '%';
constexpr char kCoreName = '=';
constexpr char kTextEnd = ',';
// The layout's pattern and offset, the four paths, and the line terminator.
constexpr size_t kFixedTextCount = 7;

// These are continuation bytes of UTF-8, so no text occurs among them.
void append_nibbles(std::string& output, uint8_t byte) {
  output += static_cast<char>(kHighBit | (byte >> 4));
  output += static_cast<char>(kHighBit | (byte & 15));
}

char decode_nibbles(std::string_view nibbles) {
  if (nibbles.size() < 2) throw_failure(ErrorCode::kCorrupt, "an event marker ends within an encoded byte");
  return static_cast<char>(((nibbles[0] & 15) << 4) | (nibbles[1] & 15));
}

void append_path_text(std::string& path, std::string_view text) {
  for (const uint8_t byte : text) {
    if (byte < kFirstEscapedByte) {
      path += static_cast<char>(byte | kHighBit);
    } else {
      append_nibbles(path += kEscape, byte);
    }
  }
  path += kTextEnd;
}

bool starts_with_shape(std::string_view text, std::string_view shape) {
  return std::ranges::equal(text.substr(0, shape.size()), shape, [](char actual, char expected) {
    return expected == '0' ? absl::ascii_isdigit(actual) : actual == expected;
  });
}

size_t count_leading_digits(std::string_view text) {
  return std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
}

int32_t read_clock_seconds(std::string_view clock) {
  const auto read_pair = [&](size_t offset) { return ((clock[offset] - '0') * 10) + (clock[offset + 1] - '0'); };
  return (read_pair(0) * 3600) + (read_pair(3) * 60) + read_pair(6);
}

// Returns the offset of the last clock, since a year and a colon can precede it, or text.size().
size_t find_clock(std::string_view text) {
  for (size_t offset = text.size(); offset-- > 0;) {
    if (starts_with_shape(text.substr(offset), kClockShape)) return offset;
  }
  return text.size();
}

std::optional<TimeDescription> find_time_layout(std::string_view text, int64_t timestamp_ns) {
  const auto is_control_character = [](uint8_t byte) { return byte < ' '; };
  if (text.size() > TimeLayout::kMaxTextBytes || timestamp_ns < 0 || timestamp_ns > kMaxLayoutTimeNs ||
      std::ranges::any_of(text, is_control_character)) {
    return std::nullopt;
  }
  TimeDescription description{.digit_placeholders = std::string(text.size(), '\0')};
  TimeLayout& layout = description.layout;
  size_t offset = 0;
  const auto add_literal = [&](size_t size) {
    layout.pattern += text.substr(std::exchange(offset, offset + size), size);
  };
  const auto add_placeholder = [&](char placeholder, size_t size) {
    layout.pattern += placeholder;
    for (const size_t end = offset + size; offset < end; ++offset) {
      if (absl::ascii_isdigit(text[offset])) description.digit_placeholders[offset] = placeholder;
    }
  };
  const size_t clock_offset = find_clock(text);
  const bool has_clock = clock_offset < text.size();
  if (!has_clock) {
    add_placeholder(TimeLayout::kUnixTime, count_leading_digits(text));
  } else {
    if (starts_with_shape(text.substr(0, clock_offset), kDateShape))
      add_placeholder(TimeLayout::kDate, kDateShape.size());
    add_literal(clock_offset - offset);
    add_placeholder(TimeLayout::kClock, kClockShape.size());
  }
  size_t digit_count = 0;
  if (offset < text.size() && (text[offset] == '.' || text[offset] == ',')) {
    add_literal(1);
    add_placeholder(TimeLayout::kFraction, digit_count = count_leading_digits(text.substr(offset)));
  }
  add_literal(text.size() - offset);
  description.marker_value = {static_cast<char>(kHighBit | digit_count)};
  if (has_clock) {
    const int32_t difference_s =
        read_clock_seconds(text.substr(clock_offset)) - static_cast<int32_t>(timestamp_ns / kSecondNs % kDaySeconds);
    for (const int32_t day_count : {0, 1, -1}) {
      layout.zone_offset_s = ((difference_s + kDaySeconds) % kDaySeconds) + (day_count * kDaySeconds);
      if (layout.format_time(timestamp_ns, digit_count) == text) return description;
    }
    return std::nullopt;
  }
  for (int unit = 0; unit < kUnixUnitCount; ++unit, ++layout.pattern[0]) {
    if (layout.format_time(timestamp_ns, digit_count) == text) return description;
  }
  return std::nullopt;
}

}  // namespace

std::string TimeLayout::format_time(int64_t timestamp_ns, size_t fraction_digit_count) const {
  std::string text;
  std::string local_time;
  std::string fraction;
  for (const char character : pattern) {
    if (character == kDate || character == kClock) {
      if (local_time.empty()) {
        local_time =
            format_rfc3339(std::clamp<int64_t>(timestamp_ns, 0, kMaxLayoutTimeNs) + (zone_offset_s * kSecondNs));
        fraction = local_time.substr(kDateShape.size() + kClockShape.size() + 2, kMaxFractionDigitCount);
      }
      text += character == kDate ? local_time.substr(0, kDateShape.size())
                                 : local_time.substr(kDateShape.size() + 1, kClockShape.size());
    } else if (character == kFraction) {
      text.append(fraction, 0, fraction_digit_count);
    } else if (character >= kUnixTime && character < kUnixTime + kUnixUnitCount) {
      const std::string digits = std::to_string(timestamp_ns);
      const size_t whole_size = digits.size() - std::min<size_t>(digits.size(), size_t{3} * (character - kUnixTime));
      text.append(digits, 0, whole_size);
      fraction = digits.substr(whole_size);
    } else {
      text += character;
    }
  }
  return text;
}

TimeDescription describe_time_text(std::string_view text, int64_t timestamp_ns) {
  if (text.empty()) return {};
  if (std::optional<TimeDescription> description = find_time_layout(text, timestamp_ns)) return *std::move(description);
  TimeDescription description;
  for (const char byte : text) append_nibbles(description.marker_value, byte);
  return description;
}

std::string EventMarker::encode_path() const {
  std::string path(kEventMarkerPrefix);
  append_path_text(path, time_layout.pattern);
  append_path_text(path, time_layout.zone_offset_s == 0 ? "" : std::to_string(time_layout.zone_offset_s));
  for (size_t role = 0; role < kNoRole; ++role) {
    if (keys.paths[role] == kCoreNames[role]) {
      path += kCoreName;
    } else {
      append_path_text(path, keys.paths[role]);
    }
  }
  append_path_text(path, keys.line_terminator);
  for (const auto& [stored_key, written_path] : keys.renamed_keys) {
    append_path_text(path, stored_key);
    append_path_text(path, written_path);
  }
  return path;
}

EventMarker EventMarker::decode_path(std::string_view path) {
  constexpr size_t kFirstPathIndex = 2;
  std::vector<std::string> texts;
  std::string text;
  for (size_t offset = kEventMarkerPrefix.size(); offset < path.size(); ++offset) {
    if (const size_t role = texts.size() - kFirstPathIndex; path[offset] == kCoreName && role < kNoRole) {
      texts.emplace_back(kCoreNames[role]);
    } else if (path[offset] == kTextEnd) {
      texts.push_back(std::exchange(text, {}));
    } else if (path[offset] == kEscape) {
      text += decode_nibbles(path.substr(offset + 1));
      offset += 2;
    } else {
      text += static_cast<char>(path[offset] & ~kHighBit);
    }
  }
  EventMarker marker;
  int32_t& offset_s = marker.time_layout.zone_offset_s;
  if (texts.size() < kFixedTextCount || (!texts[1].empty() && !absl::SimpleAtoi(texts[1], &offset_s)) ||
      offset_s < -kDaySeconds || offset_s >= 2 * kDaySeconds) {
    throw_failure(ErrorCode::kCorrupt, "the path of an event marker is malformed");
  }
  marker.time_layout.pattern = texts[0];
  std::copy_n(&texts[kFirstPathIndex], kNoRole, marker.keys.paths.begin());
  marker.keys.line_terminator = texts[kFixedTextCount - 1];
  for (size_t index = kFixedTextCount; index + 1 < texts.size(); index += 2)
    marker.keys.renamed_keys.push_back({texts[index], texts[index + 1]});
  return marker;
}

std::string EventMarker::restore_time_text(std::string_view marker_value, int64_t timestamp_ns) const {
  if (!time_layout.pattern.empty())
    return time_layout.format_time(timestamp_ns, marker_value.empty() ? 0 : marker_value[0] & 15);
  std::string text;
  for (size_t offset = 0; offset < marker_value.size(); offset += 2)
    text += decode_nibbles(marker_value.substr(offset));
  return text;
}

}  // namespace wintrail
