// One log line, as decoders produce it and as readers return it. All text is valid UTF-8.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace wintrail {

// Separates the keys of nested objects in Field::path. It cannot occur in UTF-8, so any key is representable.
inline constexpr char kPathSeparator = '\xff';

// Precedes the name in the path of a stream label. The stream labels of a row define its series; a row without any has
// the series of its service and level. Like every path that starts with 0xfe, it cannot come from a client's key.
inline constexpr std::string_view kStreamLabelPrefix = "\xfe\xff";

inline bool is_stream_label(std::string_view path) { return path.starts_with(kStreamLabelPrefix); }

enum class FieldType : uint8_t {
  kString,  // `value` is the unescaped text.
  kJson,    // `value` is the exact JSON text of a number, boolean, null, array or empty object.
};

struct Field {
  std::string_view path;
  std::string_view value;
  FieldType type = FieldType::kString;
};

struct Row {
  int64_t timestamp_ns = 0;
  std::string_view service;  // In row batches and parts, a key of service_key.h.
  std::string_view level;    // Normalised where its spelling is known; empty if the line has none.
  std::string_view message;
  // In input order, which is preserved. A path may repeat.
  std::span<const Field> fields;
};

}  // namespace wintrail
