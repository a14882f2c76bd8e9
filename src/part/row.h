// One log line, as decoders produce it and as readers return it. All text is valid UTF-8.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace wintrail {

// Separates the keys of nested objects in Field::path. It cannot occur in UTF-8, so any key is representable.
inline constexpr char kPathSeparator = '\xff';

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
  std::string_view service;
  std::string_view level;  // Normalised where its spelling is known; empty if the line has none.
  std::string_view message;
  // In input order, which is preserved. A path may repeat.
  std::span<const Field> fields;
};

}  // namespace wintrail
