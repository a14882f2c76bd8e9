// protozero checks wire types only with assertions, so every switch here dispatches on the tag and the type together.
#pragma once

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

// Returns fields 1 and 2 of a message that is a name and a value.
inline std::pair<std::string_view, std::string_view> read_bytes_pair(std::string_view message) {
  std::pair<std::string_view, std::string_view> pair("", "");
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
