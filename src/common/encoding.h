// The binary encoding of peer messages, log entries and checkpoints, derived from each struct's declaration.
//
//   integer, enum, bool, id   varint (zigzag if signed)
//   double                    8 bytes, little-endian
//   string, SharedBytes       varint length, bytes
//   vector, map, set          varint count, elements
//   optional                  0, or 1 and the value
//   struct                    4-byte little-endian length, fields in declaration order
//
// A decoder skips trailing fields that it does not know and keeps the defaults of those that are absent. So a field
// may be added at the end of a struct; removing, reordering or retyping one changes the format.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

namespace wintrail {
namespace encoding {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <class T>
concept Container = requires(T container) { container.begin(); };

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// The large ranges that are left out of an output, each with the offset at which it belongs.
struct OmittedRanges {
  static constexpr size_t kMinRangeBytes = 2048;

  std::vector<std::pair<size_t, SharedBytes>> ranges;
  size_t byte_count = 0;
};

template <class T>
void append_value(std::string& output, const T& value, OmittedRanges* omitted = nullptr) {
  if constexpr (std::is_floating_point_v<T>) {
    output.append(reinterpret_cast<const char*>(&value), sizeof value);
  } else if constexpr (std::is_signed_v<T>) {
    append_varint(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(int64_t{value} >> 63));
  } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (requires { typename T::Underlying; }) {
    append_varint(output, value.value);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    append_value(output, value.count());
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, SharedBytes>) {
    append_varint(output, value.size());
    if constexpr (std::is_same_v<T, SharedBytes>) {
      if (omitted != nullptr && value.size() >= OmittedRanges::kMinRangeBytes) {
        omitted->ranges.emplace_back(output.size(), value);
        omitted->byte_count += value.size();
        return;
      }
    }
    // The spare capacity keeps the fields after a large range from reallocating it.
    if (value.size() > 1024) output.reserve(output.size() + value.size() + 256);
    output.append(value.data(), value.size());
  } else if constexpr (kIsInstance<T, std::optional>) {
    append_value(output, value.has_value());
    if (value) append_value(output, *value, omitted);
  } else if constexpr (kIsInstance<T, std::pair>) {
    append_value(output, value.first, omitted);
    append_value(output, value.second, omitted);
  } else if constexpr (Container<T>) {
    append_varint(output, value.size());
    for (const auto& element : value) append_value(output, element, omitted);
  } else {
    const size_t length_offset = output.size();
    // Unlike append, this is inlined.
    for (size_t index = 0; index < sizeof(uint32_t); ++index) output.push_back('\0');
    const auto get_encoded_size = [&] { return output.size() + (omitted != nullptr ? omitted->byte_count : 0); };
    const size_t start_size = get_encoded_size();
    boost::pfr::for_each_field(value, [&](const auto& field) { append_value(output, field, omitted); });
    const auto length = static_cast<uint32_t>(get_encoded_size() - start_size);
    std::memcpy(output.data() + length_offset, &length, sizeof length);
  }
}

class Decoder {
 public:
  Decoder(const SharedBytes& buffer, std::string_view input, int depth)
      : buffer_(buffer), input_(input), depth_(depth) {
    if (depth > kMaxDepth) throw_failure(ErrorCode::kCorrupt, "encoded structs nest deeper than {}", kMaxDepth);
  }

  template <class T>
  void read_value(T& value) {
    // NOLINTNEXTLINE(bugprone-branch-clone): discarded branches of an instantiation look alike.
    if constexpr (std::is_floating_point_v<T>) {
      value = read_fixed<T>();
    } else if constexpr (std::is_signed_v<T>) {
      const uint64_t zigzag = read_varint();
      value = static_cast<T>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(read_varint());
    } else if constexpr (requires { typename T::Underlying; }) {
      read_value(value.value);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(read<typename T::rep>());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = read_bytes(read_varint());
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = buffer_.make_slice(read_bytes(read_varint()));
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read<bool>()) read_value(value.emplace(typename T::value_type{}));
    } else if constexpr (kIsInstance<T, std::pair>) {
      read_value(value.first);
      read_value(value.second);
    } else if constexpr (Container<T>) {
      read_elements(value);
    } else {
      Decoder fields(buffer_, read_bytes(read_fixed<uint32_t>()), depth_ + 1);
      boost::pfr::for_each_field(value, [&](auto& field) {
        if (!fields.input_.empty()) fields.read_value(field);
      });
    }
  }

  bool empty() const { return input_.empty(); }
  // Reads a string without copying it.
  std::string_view read_view() { return read_bytes(read_varint()); }

  template <class T>
  T read() {
    T value{};
    read_value(value);
    return value;
  }

 private:
  static constexpr int kMaxDepth = 200;
  static constexpr uint64_t kMaxReservedCount = 128;

  template <class T>
  void read_elements(T& container) {
    container.clear();
    // Each element consumes input, so a corrupt count fails without a large allocation.
    uint64_t count = read_varint();
    if constexpr (requires { container.capacity(); }) container.reserve(std::min(count, kMaxReservedCount));
    for (; count > 0; --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        container.insert(container.end(), read<std::pair<typename T::key_type, typename T::mapped_type>>());
      } else if constexpr (requires { read_value(container.emplace_back()); }) {
        read_value(container.emplace_back());
      } else {
        container.insert(container.end(), read<typename T::value_type>());
      }
    }
  }

  std::string_view read_bytes(uint64_t length) {
    if (length > input_.size()) {
      throw_failure(ErrorCode::kCorrupt, "encoded value needs {} bytes, but {} remain", length, input_.size());
    }
    const std::string_view bytes = input_.substr(0, length);
    input_.remove_prefix(length);
    return bytes;
  }

  template <class T>
  T read_fixed() {
    T value{};
    read_bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (size_t index = 0; index < std::min<size_t>(input_.size(), 10); ++index) {
      const auto byte = static_cast<uint8_t>(input_[index]);
      value |= uint64_t{byte & 0x7fU} << (7 * index);
      if (byte >= 0x80) continue;
      input_.remove_prefix(index + 1);
      return value;
    }
    throw_failure(ErrorCode::kCorrupt, "encoded varint is truncated, or longer than 10 bytes");
  }

  const SharedBytes& buffer_;
  std::string_view input_;
  int depth_;
};

}  // namespace encoding

template <class T>
std::string encode_value(const T& value) {
  std::string output;
  encoding::append_value(output, value);
  return output;
}

// The same bytes as encode_value, but large SharedBytes fields are shared instead of copied.
template <class T>
ByteSegments encode_segments(const T& value) {
  std::string output;
  output.reserve(255);  // Most messages fit.
  encoding::OmittedRanges omitted;
  encoding::append_value(output, value, &omitted);
  const SharedBytes copied(std::move(output));
  ByteSegments segments;
  segments.reserve((2 * omitted.ranges.size()) + 1);
  size_t start = 0;
  for (auto& [offset, range] : omitted.ranges) {
    segments.push_back(copied.make_slice(copied.get_view().substr(start, offset - start)));
    segments.push_back(std::move(range));
    start = offset;
  }
  segments.push_back(copied.make_slice(copied.get_view().substr(start)));
  return segments;
}

// Throws Failure(kCorrupt). SharedBytes fields of the result are slices of `bytes`.
template <class T>
T decode_value(const SharedBytes& bytes) {
  return encoding::Decoder(bytes, bytes.get_view(), 0).read<T>();
}

template <class T>
T decode_value(std::string_view bytes) {
  return decode_value<T>(SharedBytes(std::string(bytes)));
}

}  // namespace wintrail
