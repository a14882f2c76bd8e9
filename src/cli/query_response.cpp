#include "cli/query_response.h"

#include <simdjson.h>

namespace wintrail {
namespace {

namespace ondemand = simdjson::ondemand;

std::string read_json_text(ondemand::value value) {
  const std::string_view text = simdjson::to_json_string(value);
  return std::string(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
}

// Calls visit_member(key, value) for each member of the object in `json_text`.
template <class Visitor>
void visit_members(std::string_view json_text, Visitor visit_member) {
  thread_local ondemand::parser parser;
  const simdjson::padded_string padded(json_text);
  try {
    ondemand::document document = parser.iterate(padded);
    for (ondemand::field field : document.get_object()) {
      const std::string_view key = field.unescaped_key();
      visit_member(key, field.value());
    }
  } catch (const simdjson::simdjson_error& error) {
    throw_failure(ErrorCode::kInternal, "unexpected response to a query: {}", error.what());
  }
}

std::string* find_core_field(ParsedResultLine& line, std::string_view key) {
  if (key == "timestamp") return &line.timestamp;
  if (key == "service") return &line.service;
  if (key == "level") return &line.level;
  return key == "message" ? &line.message : nullptr;
}

}  // namespace

LinePage parse_line_page(std::string_view body) {
  LinePage page;
  bool has_lines = false;
  visit_members(body, [&](std::string_view key, ondemand::value value) {
    if (key == "lines") {
      has_lines = true;
      for (const ondemand::value line : value.get_array()) page.lines.push_back(read_json_text(line));
    } else if (key == "next_cursor" && value.type() == ondemand::json_type::string) {
      page.next_cursor = std::string_view(value);
    } else if (key == "missing_shards") {
      page.missing_shards = read_json_text(value);
      if (page.missing_shards == "[]") page.missing_shards.clear();
    }
  });
  if (!has_lines) throw_failure(ErrorCode::kInternal, "unexpected response to a query: it has no \"lines\"");
  return page;
}

ParsedResultLine parse_result_line(std::string_view json_text) {
  ParsedResultLine line;
  visit_members(json_text, [&](std::string_view key, ondemand::value value) {
    std::string* core_field = find_core_field(line, key);
    if (core_field != nullptr && core_field->empty() && value.type() == ondemand::json_type::string) {
      *core_field = std::string_view(value);
    } else {
      line.fields.emplace_back(key, read_json_text(value));
    }
  });
  return line;
}

}  // namespace wintrail
