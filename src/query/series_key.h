// A label set as one string: "<name>=<value>\xff" for each label, sorted by name. A name holds no '=',
// and UTF-8 no 0xff.
#pragma once

#include <string>
#include <string_view>

#include "part/codec/simd.h"

namespace wintrail {

// Starts the key of the lines whose error fails a query. The error's description follows.
inline constexpr char kErrorKeyPrefix = '\xfe';

// Follows the name of a label that its alias names too. In the Loki dialect, only the shard knows that.
inline constexpr char kAliasMark = '\x01';

inline void append_possibly_empty_label(std::string& key, std::string_view name, std::string_view value) {
  key.append(name).push_back('=');
  key.append(value).push_back('\xff');
}

inline void append_key_label(std::string& key, std::string_view name, std::string_view value) {
  if (!value.empty()) append_possibly_empty_label(key, name, value);
}

// The same without a call, for a key for each row.
inline void append_key_label(columnar::ByteBuffer& key, std::string_view name, std::string_view value) {
  if (value.empty()) return;
  char* end = columnar::copy_to_padded(key.extend(name.size() + value.size() + 2), name);
  *end++ = '=';
  *columnar::copy_to_padded(end, value) = '\xff';
}

// Calls visit(name, value) for each label.
template <class Visitor>
void visit_key_labels(std::string_view key, Visitor visit) {
  for (size_t end = 0; (end = key.find('\xff')) != std::string_view::npos; key.remove_prefix(end + 1)) {
    const std::string_view label = key.substr(0, end);
    const size_t separator = label.find('=');
    visit(label.substr(0, separator), label.substr(separator + 1));
  }
}

}  // namespace wintrail
