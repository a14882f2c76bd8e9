#include "cli/line_printer.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <cmath>

#include "cli/query_response.h"
#include "common/json_text.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

Style get_level_style(std::string_view level) {
  if (level == "error" || level == "fatal") return Style::kRed;
  if (level == "warn") return Style::kYellow;
  return level == "info" ? Style::kGreen : Style::kDim;
}

std::string truncate_to_milliseconds(std::string_view timestamp) {
  constexpr size_t kMillisecondLength = kRfc3339Length - 7;
  return timestamp.size() == kRfc3339Length ? fmt::format("{}Z", timestamp.substr(0, kMillisecondLength))
                                            : std::string(timestamp);
}

// Drops the quotes of a JSON string that needs none.
std::string_view simplify_value(std::string_view json_text) {
  const bool is_plain_string =
      json_text.size() > 2 && json_text.starts_with('"') && json_text.find_first_of(" =\\") == std::string_view::npos;
  return is_plain_string ? json_text.substr(1, json_text.size() - 2) : json_text;
}

std::string format_fields_json(const ParsedResultLine& line) {
  std::string text = "{";
  for (const auto& [name, value] : line.fields) {
    if (text.size() > 1) text += ',';
    append_json_string(text, name);
    text += ':' + value;
  }
  return text + '}';
}

// Boost.JSON would write 42.5 as 4.25E1.
std::string format_series_json(const ResultSeries& series) {
  std::string points;
  for (const auto& [time, value] : series.points)
    points += fmt::format("{}[{},{}]", points.empty() ? "" : ",", time, value);
  return fmt::format(R"({{"labels":{},"values":[{}]}})", series.labels_json, points);
}

void append_series_rows(std::vector<TableRow>& rows, const ResultSeries& series) {
  std::string labels;
  for (const auto& [name, value] : series.labels)
    labels += fmt::format("{}{}={}", labels.empty() ? "" : ", ", name, value);
  for (const auto& [time, value] : series.points) {
    const int64_t time_ns = std::llround(std::stod(time) * 1e3) * 1'000'000;
    rows.push_back({{truncate_to_milliseconds(format_rfc3339(time_ns)), Style::kDim},
                    {value},
                    {fmt::format("{{{}}}", labels), Style::kCyan}});
  }
}

}  // namespace

LinePrinter::LinePrinter(OutputFormat format, ColorMode color, std::vector<std::string> highlighted_words)
    : is_terminal_(isatty(STDOUT_FILENO) != 0),
      format_(format),
      styler_(color),
      highlighted_words_(std::move(highlighted_words)) {
  if (format == OutputFormat::kAuto) format_ = is_terminal_ ? OutputFormat::kText : OutputFormat::kJson;
  std::erase(highlighted_words_, "");
}

std::string LinePrinter::format_line(std::string_view json_text, bool is_context) const {
  if (format_ == OutputFormat::kJson) {
    std::string text = is_terminal_ ? escape_control_characters(json_text) : std::string(json_text);
    if (is_context) text.insert(1, R"("_context":true,)");
    return text + '\n';
  }
  ParsedResultLine line = parse_result_line(json_text);
  const bool has_only_fields = line.message.empty() && !line.fields.empty();
  if (has_only_fields && format_ == OutputFormat::kRaw) line.message = format_fields_json(line);
  const auto select_style = [&](Style style) { return is_context ? Style::kDim : style; };
  const std::string message = format_message(line.message, select_style(Style::kPlain));
  if (format_ == OutputFormat::kRaw) return (is_terminal_ ? message : line.message) + '\n';

  const std::string level = fmt::format("{:5}", absl::AsciiStrToUpper(line.level));
  std::string text = fmt::format("{} {} {}", styler_.format_text(truncate_to_milliseconds(line.timestamp), Style::kDim),
                                 styler_.format_text(level, select_style(get_level_style(line.level))),
                                 styler_.format_text(line.service, select_style(Style::kCyan)));
  if (!has_only_fields) text += ' ' + message;
  const Style field_style = select_style(has_only_fields ? Style::kPlain : Style::kDim);
  for (const auto& [name, value] : line.fields) {
    text += ' ' + highlight_words(fmt::format("{}={}", name, simplify_value(value)), field_style, name.size() + 1);
  }
  return text + '\n';
}

// Continuation lines are indented, so that a message cannot pass for another log line.
std::string LinePrinter::format_message(std::string_view message, Style style) const {
  message = message.substr(0, message.find_last_not_of("\r\n") + 1);
  std::string text;
  for (size_t newline = 0; (newline = message.find('\n')) != std::string_view::npos;
       message.remove_prefix(newline + 1)) {
    const bool has_carriage_return = newline > 0 && message[newline - 1] == '\r';
    text += highlight_words(message.substr(0, newline - has_carriage_return), style) + "\n    ";
  }
  return text + highlight_words(message, style);
}

std::string LinePrinter::highlight_words(std::string_view text, Style style, size_t start_offset) const {
  std::string result;
  size_t plain_start = 0;
  for (size_t index = start_offset; index < text.size(); ++index) {
    for (const std::string& word : highlighted_words_) {
      if (index < plain_start || !text.substr(index).starts_with(word)) continue;
      result += styler_.format_text(text.substr(plain_start, index - plain_start), style);
      result += styler_.format_text(word, Style::kYellow);
      plain_start = index + word.size();
    }
  }
  return result + styler_.format_text(text.substr(plain_start), style);
}

std::string LinePrinter::format_separator() const {
  return format_ == OutputFormat::kJson ? "" : styler_.format_text("--", Style::kDim) + '\n';
}

std::string LinePrinter::format_series(std::string_view body) const {
  const SeriesResult result = parse_series_result(body);
  if (!result.missing_shards.empty()) print_diagnostic("warning: the result lacks shards " + result.missing_shards);
  std::string text;
  std::vector<TableRow> rows = {{{"TIME"}, {"VALUE"}, {"LABELS"}}};
  for (const ResultSeries& series : result.series) {
    if (format_ == OutputFormat::kJson) {
      text += escape_control_characters(format_series_json(series)) + '\n';
    } else {
      append_series_rows(rows, series);
    }
  }
  return format_ == OutputFormat::kJson ? text : format_table(styler_, rows);
}

}  // namespace wintrail
