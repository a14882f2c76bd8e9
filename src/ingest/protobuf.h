// protozero checks wire types only with assertions, so every switch here dispatches on the tag and the type together.
#pragma once

#include <optional>
#include <protozero/pbf_reader.hpp>
#include <string_view>

#include "ingest/text.h"

namespace wintrail {

using ProtobufReader = protozero::pbf_reader;

constexpr uint32_t make_varint_tag(uint32_t number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::varint);
}
constexpr uint32_t make_fixed32_tag(uint32_t number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::fixed32);
}
constexpr uint32_t make_fixed64_tag(uint32_t number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::fixed64);
}
constexpr uint32_t make_bytes_tag(uint32_t number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::length_delimited);
}

// Clang would call the reader's methods, which keeps its state in memory and costs more than their work.
[[gnu::always_inline, gnu::flatten]] inline bool read_next_field(ProtobufReader& reader) { return reader.next(); }

[[gnu::always_inline, gnu::flatten]] inline std::string_view read_bytes(ProtobufReader& reader) {
  const protozero::data_view bytes = reader.get_view();
  return {bytes.data(), bytes.size()};
}

inline std::string_view read_text(ProtobufReader& reader, TextArena& arena) {
  return ensure_utf8(read_bytes(reader), arena);
}

// Calls visit(bytes) for each length-delimited field of `message` that has `number`.
template <class Visitor>
void visit_bytes_fields(std::string_view message, uint32_t number, Visitor visit) {
  ProtobufReader reader(message.data(), message.size());
  while (read_next_field(reader))
    reader.tag_and_type() == make_bytes_tag(number) ? visit(read_bytes(reader)) : reader.skip();
}

// Returns the last such field, or an empty string.
inline std::string_view find_bytes_field(std::string_view message, uint32_t number) {
  std::string_view last_bytes = "";
  visit_bytes_fields(message, number, [&](std::string_view bytes) { last_bytes = bytes; });
  return last_bytes;
}

// Encoders write the fields of a short message once each, in order and with one-byte sizes, which needs no loop. If
// `message` starts with such a field `number`, removes the field and returns its bytes.
[[gnu::always_inline]] inline std::optional<std::string_view> consume_short_field(std::string_view& message,
                                                                                  uint32_t number) {
  if (message.size() < 2 || static_cast<uint8_t>(message[0]) != make_bytes_tag(number)) return std::nullopt;
  const size_t size = static_cast<uint8_t>(message[1]);
  if (size >= 0x80 || size > message.size() - 2) return std::nullopt;
  const std::string_view bytes(message.data() + 2, size);
  message.remove_prefix(size + 2);
  return bytes;
}

// Returns fields 1 and 2 of a message that is a name and a value.
[[gnu::always_inline]] inline std::pair<std::string_view, std::string_view> read_bytes_pair(std::string_view message) {
  std::pair<std::string_view, std::string_view> pair("", "");
  if (const auto name = consume_short_field(message, 1)) pair.first = *name;
  if (const auto value = consume_short_field(message, 2)) pair.second = *value;
  for (ProtobufReader reader(message.data(), message.size()); read_next_field(reader);) {
    if (reader.tag_and_type() == make_bytes_tag(1)) {
      pair.first = read_bytes(reader);
    } else if (reader.tag_and_type() == make_bytes_tag(2)) {
      pair.second = read_bytes(reader);
    } else {
      reader.skip();
    }
  }
  return pair;
}

}  // namespace wintrail
