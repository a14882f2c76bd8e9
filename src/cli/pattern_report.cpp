#include "cli/pattern_report.h"

#include <re2/re2.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>
#include <span>

#include "common/result.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr size_t kChartWidth = 16;
constexpr std::string_view kRemainderText = "(other lines)";

std::string get_text(const json::value& value, std::string_view fallback = {}) {
  return std::string(value.is_null() ? fallback
                                     : std::string_view(value.as_string().c_str(), value.as_string().size()));
}
uint64_t get_count(const json::value& value) { return value.to_number<uint64_t>(); }

// Returns null for a member that a node of an earlier release does not send.
json::value get_member(const json::object& object, const char* name) {
  const json::value* const member = object.if_contains(name);
  return member != nullptr ? *member : json::value();
}

std::string format_share(double share) {
  if (share > 0.99 && share < 1) return ">99%";
  return share > 0 && share < 0.001 ? "<0.1%" : fmt::format("{:.{}f}%", 100 * share, share < 0.1 ? 1 : 0);
}

// Decodes the \u escapes of non-ASCII characters, which a signature keeps as they were logged.
std::string decode_unicode_escapes(std::string_view pattern) {
  static const re2::LazyRE2 kEscapes = {
      R"((?:\\u(?i:00[a-f][[:xdigit:]]|0[1-9a-f][[:xdigit:]]{2}|[1-9a-f][[:xdigit:]]{3}))+)"};
  std::string text;
  re2::StringPiece input(pattern.data(), pattern.size());
  for (re2::StringPiece escapes; kEscapes->Match(input, 0, input.size(), RE2::UNANCHORED, &escapes, 1);) {
    const auto prefix_size = static_cast<size_t>(escapes.data() - input.data());
    const std::string escaped(escapes.data(), escapes.size());
    // A surrogate without its pair is an error.
    boost::system::error_code error;
    const json::value decoded = json::parse('"' + escaped + '"', error);
    text.append(input.data(), prefix_size).append(error ? escaped : get_text(decoded));
    input.remove_prefix(prefix_size + escapes.size());
  }
  return text.append(input.data(), input.size());
}

// Each character is the mean of some steps.
std::vector<double> resample_counts(const json::value& value, size_t width) {
  const json::array& counts = value.as_array();
  std::vector<double> means;
  for (size_t index = 0; index < width && !counts.empty(); ++index) {
    const size_t first = index * counts.size() / width;
    const size_t end = std::max(first + 1, (index + 1) * counts.size() / width);
    double sum = 0;
    for (size_t step = first; step < end; ++step) sum += counts[step].to_number<double>();
    means.push_back(sum / static_cast<double>(end - first));
  }
  return means;
}

std::string format_chart(std::span<const double> means, double max_mean) {
  static constexpr std::string_view kBars[] = {"·", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  std::string chart;
  for (const double mean : means) chart += kBars[mean == 0 ? 0 : static_cast<size_t>(std::ceil(8 * (mean / max_mean)))];
  return chart;
}

double find_max_mean(std::span<const double> means) { return means.empty() ? 0 : std::ranges::max(means); }

Style get_level_style(std::string_view level) {
  return level == "error" || level == "fatal" ? Style::kRed : level == "warn" ? Style::kYellow : Style::kPlain;
}

std::string format_services(const json::value& change) {
  if (!change.at("service").is_null()) return get_text(change.at("service"));
  std::string text;
  const json::array& services = change.at("services").as_array();
  for (const json::value& service : services) text += (text.empty() ? "" : ", ") + get_text(service);
  const uint64_t other_count = get_count(change.at("service_count")) - services.size();
  return text.empty() ? "several services" : other_count == 0 ? text : fmt::format("{} and {} more", text, other_count);
}

class ReportWriter {
 public:
  ReportWriter(const TextStyler& styler, bool shows_filters) : styler_(styler), shows_filters_(shows_filters) {}

  std::string format_list(const json::object& body) {
    const uint64_t line_count = get_count(body.at("count"));
    if (line_count == 0) return "No lines match; --since widens the range.\n";
    add_line(styler_.format_text(
        fmt::format("{:>13}  {:>5}  {:<{}}  {:<6}  PATTERN", "LINES", "SHARE", "OVER TIME", kChartWidth, "LEVEL"),
        Style::kBold));
    for (const json::value& pattern : body.at("patterns").as_array()) {
      add_pattern(pattern, decode_unicode_escapes(get_text(pattern.at("pattern"))), line_count);
      add_filter(pattern, 8);
    }
    if (get_count(body.at("remainder").at("count")) > 0) add_pattern(body.at("remainder"), kRemainderText, line_count);
    return std::move(text_);
  }

  std::string format_comparison(const json::object& body) {
    const uint64_t baseline_count = get_count(body.at("baseline_count"));
    add_line(fmt::format("{} lines from {} to {}, and {} in the earlier period.",
                         format_count(get_count(body.at("count"))), format_time(body.at("start")),
                         format_time(body.at("end")), format_count(baseline_count)));
    if (baseline_count == 0) add_line("The earlier period has no lines, so every pattern counts as new.");
    const json::array& changes = body.at("changes").as_array();
    if (!body.at("by_service").as_bool())
      add_line("The lines have too many patterns to compare each service by itself.");
    if (changes.empty()) add_line("No pattern is new, has grown or has stopped.");
    for (size_t index = 0; index < changes.size(); ++index) add_change(changes[index], index + 1);
    if (const uint64_t count = get_count(body.at("omitted_changes")); count > 0)
      add_line(fmt::format("\n{} more changes; --limit shows them.", format_count(count)));
    if (!body.at("fields").as_array().empty()) {
      add_line('\n' + styler_.format_text("Field values that set the recent lines apart", Style::kBold));
      add_fields(body.at("fields"), /*change=*/nullptr);
    }
    add_field_notes(body);
    return std::move(text_);
  }

 private:
  // To the second.
  static std::string format_time(const json::value& time) {
    return get_text(time).substr(0, sizeof "2027-01-01T00:00:00" - 1) + 'Z';
  }

  static std::string format_period(const json::value& entry) {
    const json::value until = get_member(entry.as_object(), "until");
    return "since " + format_time(entry.at("since")) + (until.is_null() ? "" : " until " + format_time(until));
  }

  void add_line(std::string_view line) { text_.append(line).push_back('\n'); }

  void add_filter(const json::value& entry, size_t indent) {
    if (shows_filters_ && !entry.at("filter").is_null())
      add_line(std::string(indent, ' ') + styler_.format_text(get_text(entry.at("filter")), Style::kDim));
  }

  void add_pattern(const json::value& entry, std::string_view pattern, uint64_t line_count) {
    const json::object& levels = entry.at("levels").as_object();
    const auto* const most_frequent = std::ranges::max_element(
        levels, {}, [](const json::key_value_pair& level) { return get_count(level.value()); });
    const std::string level = most_frequent == levels.end() ? "" : std::string(most_frequent->key());
    const uint64_t count = get_count(entry.at("count"));
    const std::vector<double> means = resample_counts(entry.at("counts"), kChartWidth);
    add_line(fmt::format(
        "{:>13}  {:>5}  {}  {}  {}", format_count(count),
        format_share(static_cast<double>(count) / static_cast<double>(line_count)),
        styler_.format_text(format_chart(means, find_max_mean(means)), Style::kCyan),
        styler_.format_text(fmt::format("{:<6}", level + (levels.size() > 1 ? "+" : "")), get_level_style(level)),
        styler_.format_text(pattern)));
  }

  void add_change(const json::value& change, size_t number) {
    const std::string kind = get_text(change.at("change"));
    const std::string level = get_text(change.at("level"));
    const std::string pattern = change.at("level").is_null()
                                    ? "(all lines)"
                                    : decode_unicode_escapes(get_text(change.at("pattern"), kRemainderText));
    const std::string source = format_services(change) + (level.empty() ? "" : ", " + level);
    add_line(fmt::format("\n{:>2}. {} {}", number, styler_.format_text(fmt::format("{:<7}", kind), Style::kBold),
                         styler_.format_text(pattern, get_level_style(level))));
    const std::vector<double> before = resample_counts(change.at("baseline_counts"), kChartWidth / 2);
    const std::vector<double> after = resample_counts(change.at("counts"), kChartWidth);
    const double max_mean = std::max(find_max_mean(before), find_max_mean(after));
    const std::string expected =
        kind == "new" ? ""
                      : fmt::format(" instead of about {}",
                                    format_count(std::llround(change.at("expected_count").to_number<double>())));
    add_line(fmt::format("    {} {}  {}: {} lines{} {}",
                         styler_.format_text(format_chart(before, max_mean), Style::kDim),
                         styler_.format_text(format_chart(after, max_mean), Style::kCyan), styler_.format_text(source),
                         format_count(get_count(change.at("changed_count"))), expected, format_period(change)));
    add_fields(change.at("fields"), &change);
    add_filter(change, 4);
  }

  // `change` is null for the values that are compared with the earlier period.
  void add_fields(const json::value& fields, const json::value* change) {
    for (const json::value& field : fields.as_array()) {
      const std::string period = format_period(field);
      const std::string scope = change == nullptr                  ? period
                                : period == format_period(*change) ? "of these lines"
                                                                   : "of these lines " + period;
      add_line(fmt::format(
          "    {}{}: {} {}, {} {}{}",
          styler_.format_text(get_text(field.at("name")) + '=' + json::serialize(field.at("value")), Style::kGreen),
          field.at("service").is_null() ? "" : " in " + styler_.format_text(get_text(field.at("service"))),
          format_share(field.at("share").to_number<double>()), scope,
          format_share(field.at("reference_share").to_number<double>()), change != nullptr ? "of the others" : "before",
          get_member(field.as_object(), "on_all_lines") == false ? " (among the lines that have this field)" : ""));
    }
  }

  // States what the comparison of field values has left out.
  void add_field_notes(const json::object& body) {
    constexpr size_t kMaxListedFieldCount = 10;
    const json::value sample_size = get_member(body, "name_sample_size");
    if (sample_size.is_null() || sample_size == 0) return;
    const json::array& changes = body.at("changes").as_array();
    std::string notes =
        fmt::format("Field names come from the newest {} lines of each comparison.", get_count(sample_size));
    if (const uint64_t count = get_count(body.at("explained_changes")); count < changes.size())
      notes += fmt::format(" Only the first {} changes were examined for field values.", count);
    if (body.at("partial_field_period").as_bool())
      notes += " The range has too many lines, so field values were compared in only a part of it.";
    const json::array& names = body.at("omitted_fields").as_array();
    for (size_t index = 0; index < std::min(names.size(), kMaxListedFieldCount); ++index)
      notes += (index == 0 ? " Fields that were not compared: " : ", ") + get_text(names[index]);
    if (names.size() > kMaxListedFieldCount) notes += fmt::format(" and {} more", names.size() - kMaxListedFieldCount);
    add_line('\n' + styler_.format_text(notes + (names.empty() ? "" : "."), Style::kDim));
    if (!changes.empty() && changes[0].at("fields").as_array().empty() && get_count(body.at("baseline_count")) == 0)
      add_line(
          "Field values need other lines to compare with. If the query filters by level or text, remove that filter.");
  }

  const TextStyler& styler_;
  bool shows_filters_;
  std::string text_;
};

}  // namespace

std::string format_pattern_report(std::string_view body, const TextStyler& styler, bool shows_filters) {
  try {
    const json::object object = json::parse({body.data(), body.size()}).as_object();
    ReportWriter writer(styler, shows_filters);
    std::string text = object.contains("changes") ? writer.format_comparison(object) : writer.format_list(object);
    if (object.at("sampled").as_bool())
      text +=
          "The lines have too many patterns, so rare ones are among the other lines. A narrower query finds them.\n";
    if (const json::value* shards = object.if_contains("missing_shards");
        shards != nullptr && !shards->as_array().empty())
      print_diagnostic("warning: the result lacks shards " + json::serialize(*shards));
    return text;
  } catch (const std::exception& error) {
    throw_failure(ErrorCode::kInternal, "the response is not a list of patterns: {}", error.what());
  }
}

}  // namespace wintrail
