#include "ingest/serialization_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <protozero/exception.hpp>
#include <protozero/pbf_reader.hpp>
#include <vector>

#include "common/utf8.h"

namespace wintrail {
namespace {

// No text has this many well-formed keys by chance.
constexpr int kConclusiveKeyCount = 8;
constexpr int kMinProtobufControlCount = 3;
constexpr size_t kMaxItemCount = 10'000;
constexpr uint64_t kIndefiniteSize = UINT64_MAX;

// The header of a MessagePack or CBOR value.
struct Item {
  enum class Type : uint8_t { kInvalid, kScalar, kString, kArray, kMap, kBreak };

  Type type = Type::kInvalid;
  uint64_t size = 0;  // The bytes after the header, or the elements or pairs of a container.
};

// Removes a big-endian number. A truncated one exceeds every size.
uint64_t take_number(std::string_view& bytes, size_t byte_count) {
  if (bytes.size() < byte_count) return kIndefiniteSize - 1;
  uint64_t number = 0;
  for (const char byte : bytes.substr(0, byte_count)) number = (number << 8) | static_cast<uint8_t>(byte);
  bytes.remove_prefix(byte_count);
  return number;
}

Item take_message_pack_item(std::string_view& bytes) {
  using Type = Item::Type;
  const uint64_t code = take_number(bytes, 1);
  const auto take_size = [&](uint64_t first_code, size_t first_width) {
    return take_number(bytes, first_width << (code - first_code));
  };
  if (code < 0x80 || code >= 0xe0 || code == 0xc0 || code == 0xc2 || code == 0xc3) return {Type::kScalar};
  if (code < 0x90) return {Type::kMap, code - 0x80};
  if (code < 0xa0) return {Type::kArray, code - 0x90};
  if (code < 0xc0) return {Type::kString, code - 0xa0};
  if (code == 0xc1) return {};
  if (code < 0xc7) return {Type::kScalar, take_size(0xc4, 1)};      // Binary.
  if (code < 0xca) return {Type::kScalar, take_size(0xc7, 1) + 1};  // An extension.
  // Floats, integers, and extensions of a fixed size.
  constexpr std::array<uint8_t, 15> kFixedSizes = {4, 8, 1, 2, 4, 8, 1, 2, 4, 8, 2, 3, 5, 9, 17};
  if (code < 0xd9) return {Type::kScalar, kFixedSizes[code - 0xca]};
  if (code < 0xdc) return {Type::kString, take_size(0xd9, 1)};
  return code < 0xde ? Item{Type::kArray, take_size(0xdc, 2)} : Item{Type::kMap, take_size(0xde, 2)};
}

Item take_cbor_item(std::string_view& bytes) {
  using Type = Item::Type;
  const uint64_t code = take_number(bytes, 1);
  const uint64_t major_type = code >> 5;
  uint64_t size = code & 0x1f;
  if (code == 0xff) return {Type::kBreak};
  if (code == 0x9f || code == 0xbf) return {code == 0x9f ? Type::kArray : Type::kMap, kIndefiniteSize};
  if (size > 27) return {};
  if (size >= 24) size = take_number(bytes, size_t{1} << (size - 24));
  if (major_type == 2 || major_type == 3) return {major_type == 3 ? Type::kString : Type::kScalar, size};
  if (major_type == 4 || major_type == 5) return {major_type == 5 ? Type::kMap : Type::kArray, size};
  return major_type == 6 ? Item{Type::kArray, 1} : Item{Type::kScalar};  // A tag precedes one value.
}

bool is_key(std::string_view text) {
  return !text.empty() && is_valid_utf8(text) && std::ranges::none_of(text, absl::ascii_iscntrl);
}

// True if `bytes` are a sequence of containers, some map has a key, and every key is a string.
bool is_event_sequence(std::string_view bytes, Item (*take_item)(std::string_view&)) {
  struct Container {
    bool is_map = false;
    uint64_t size = 0;
    uint64_t item_count = 0;
  };
  std::vector<Container> containers;
  int key_count = 0;
  for (size_t count = 0; !bytes.empty() && count < kMaxItemCount && key_count < kConclusiveKeyCount; ++count) {
    if (containers.empty() && key_count > 0 && bytes.starts_with('\n')) {
      bytes.remove_prefix(1);
      continue;
    }
    const Item item = take_item(bytes);
    const bool is_container = item.type == Item::Type::kArray || item.type == Item::Type::kMap;
    if (item.type == Item::Type::kInvalid || (!is_container && (containers.empty() || item.size > bytes.size())))
      return false;
    if (item.type == Item::Type::kBreak) {
      if (containers.back().size != kIndefiniteSize) return false;
      containers.pop_back();
    } else if (!containers.empty() && containers.back().item_count++ % 2 == 0 && containers.back().is_map) {
      if (item.type != Item::Type::kString || !is_key(bytes.substr(0, item.size))) return false;
      ++key_count;
    }
    if (is_container) containers.push_back({item.type == Item::Type::kMap, item.size});
    bytes.remove_prefix(is_container ? 0 : item.size);
    const auto is_full = [](const Container& last) { return last.item_count / (last.is_map ? 2 : 1) == last.size; };
    while (!containers.empty() && is_full(containers.back())) containers.pop_back();
  }
  return key_count >= kConclusiveKeyCount || (key_count > 0 && bytes.empty() && containers.empty());
}

// A document has its little-endian size, then the type of its first member, and ends with a NUL.
bool is_bson(std::string_view bytes) {
  if (bytes.size() < 8 || bytes[3] != '\0' || bytes[4] < 1 || bytes[4] > 0x13) return false;
  uint64_t size = 0;
  for (int index = 2; index >= 0; --index) size = (size << 8) | static_cast<uint8_t>(bytes[index]);
  return size >= 8 && size <= bytes.size() && bytes[size - 1] == '\0';
}

// Encoders write fields in the order of their numbers. The tags of the first three are not printable.
bool is_protobuf(std::string_view bytes) try {
  protozero::pbf_reader reader(bytes.data(), bytes.size());
  uint32_t last_number = 0;
  bool has_bytes_field = false;
  for (; reader.next(); reader.skip()) {
    if (reader.tag() < last_number || (last_number == 0 && reader.tag() > 3)) return false;
    last_number = reader.tag();
    has_bytes_field |= reader.wire_type() == protozero::pbf_wire_type::length_delimited;
  }
  // Text can be well-formed by chance, if it starts with a blank line or one control character.
  const auto is_control = [](char byte) {
    return absl::ascii_iscntrl(byte) && !absl::ascii_isspace(byte) && byte != '\x1b';
  };
  return has_bytes_field && std::ranges::count_if(bytes, is_control) >= kMinProtobufControlCount;
} catch (const protozero::exception&) {
  return false;
}

}  // namespace

std::string_view find_serialization_format(std::string_view bytes) {
  if (is_event_sequence(bytes, take_message_pack_item)) return "MessagePack";
  if (is_event_sequence(bytes, take_cbor_item)) return "CBOR";
  if (is_bson(bytes)) return "BSON";
  // gRPC puts a flag and a 32-bit size before a message.
  std::string_view message = bytes;
  const uint64_t declared_size = take_number(message, 5);
  return is_protobuf(declared_size == message.size() ? message : bytes) ? "protobuf" : "";
}

}  // namespace wintrail
