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

std::string read_missing_shards(ondemand::value value) {
  const std::string text = read_json_text(value);
  return text == "[]" ? "" : text;
}

std::pair<std::string, std::string> read_point(ondemand::value point) {
  std::vector<std::string> texts;
  for (const ondemand::value number : point.get_array()) {
    std::string& text = texts.emplace_back(read_json_text(number));
    if (text.ends_with(".0")) text.resize(text.size() - 2);
  }
  return {texts.at(0), texts.at(1)};
}

ResultSeries read_series(ondemand::value value) {
  ResultSeries series{.labels_json = read_json_text(value["labels"])};
  for (const ondemand::value point : value["values"].get_array()) series.points.push_back(read_point(point));
  return series;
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
      page.missing_shards = read_missing_shards(value);
    }
  });
  if (!has_lines) throw_failure(ErrorCode::kInternal, "unexpected response to a query: it has no \"lines\"");
  return page;
}

SeriesResult parse_series_result(std::string_view body) {
  SeriesResult result;
  bool has_series = false;
  visit_members(body, [&](std::string_view key, ondemand::value value) {
    if (key == "series") {
      has_series = true;
      for (const ondemand::value series : value.get_array()) result.series.push_back(read_series(series));
    } else if (key == "missing_shards") {
      result.missing_shards = read_missing_shards(value);
    }
  });
  if (!has_series) throw_failure(ErrorCode::kInternal, "unexpected response to a query: it has no \"series\"");
  for (ResultSeries& series : result.series) {
    visit_members(series.labels_json, [&](std::string_view key, ondemand::value value) {
      series.labels.emplace_back(key, read_json_text(value));
    });
  }
  return result;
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
