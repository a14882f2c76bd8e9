#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <span>

#include "bench/checked_query.h"
#include "bench/requests.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr size_t kLookupLimit = 10'000;

NameValuePairs make_log_parameters(std::string query, int64_t start_ns, int64_t end_ns, size_t limit) {
  return {{"query", std::move(query)},
          {"start", format_rfc3339(start_ns)},
          {"end", format_rfc3339(end_ns)},
          {"limit", std::to_string(limit)}};
}

std::string_view get_text_field(const json::object& line, std::string_view name) {
  const json::value* value = line.if_contains(name);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : std::string_view();
}

int64_t get_timestamp_ns(const json::object& line) { return parse_rfc3339(get_text_field(line, "timestamp")).value(); }

class NewestLinesQuery final : public CheckedQuery {
 public:
  NewestLinesQuery(const Ledger& ledger, ServiceIndex service, LineFilter filter, int64_t now_ns)
      : ledger_(ledger), service_(service), filter_(filter), range_(ledger.get_last_hour()), query_start_ns_(now_ns) {
    const std::string& name = ledger.get_service_name(service);
    std::string query = filter == LineFilter::kAll ? make_service_selector(name)
                                                   : fmt::format(R"({{service={}, level="error"}} |= "{}")",
                                                                 quote_string(name), kSearchTerms[0]);
    if (filter == LineFilter::kTrackedCustomer) {
      query = fmt::format(R"({} | customer_id="{}")", make_request_pipeline(ledger, service), kTrackedCustomer);
    }
    parameters_ = make_log_parameters(std::move(query), range_.get_start_ns(), range_.get_end_ns(), kNewestLineCount);
  }

 private:
  using LineKey = std::pair<int64_t, uint32_t>;
  struct Multiplicity {
    uint32_t returned = 0;
    uint32_t sent = 0;
    uint32_t required = 0;
  };
  using ReturnedLines = absl::flat_hash_map<LineKey, Multiplicity>;

  void check_answer(const json::value& answer, CheckResult& result) const override {
    const json::array& lines = answer.at("lines").as_array();
    if (lines.size() > kNewestLineCount) result.add_problem(fmt::format("{} lines exceed the limit", lines.size()));
    ReturnedLines returned;
    int64_t oldest_ns = range_.get_end_ns() - 1;
    for (const json::value& line : lines) {
      const LineRecord record = check_line(line.as_object(), oldest_ns, result);
      oldest_ns = record.timestamp_ns;
      ++returned[{record.timestamp_ns, record.message_hash}].returned;
    }
    // A full answer may cut among the lines that share its oldest timestamp.
    const bool is_full = lines.size() >= kNewestLineCount;
    const int64_t start_ns = is_full ? oldest_ns : range_.get_start_ns();
    compare_with_ledger(returned, start_ns, is_full ? start_ns + 1 : start_ns, result);
  }

  LineRecord check_line(const json::object& line, int64_t max_timestamp_ns, CheckResult& result) const {
    const LineRecord record = describe_line(
        service_, get_timestamp_ns(line), parse_level(get_text_field(line, "level")), get_text_field(line, "message"));
    if (record.timestamp_ns > max_timestamp_ns || record.timestamp_ns < range_.get_start_ns()) {
      result.add_problem(fmt::format("line is out of order or out of range: {:.300}", json::serialize(line)));
    }
    if (get_text_field(line, "service") != ledger_.get_service_name(service_) ||
        (filter_ == LineFilter::kErrorsWithSearchTerm &&
         (record.level != Level::kError || !record.has_search_term(0)))) {
      result.add_problem(fmt::format("line does not match the query: {:.300}", json::serialize(line)));
    }
    if (filter_ == LineFilter::kTrackedCustomer && get_text_field(line, "customer_id") != kTrackedCustomer &&
        get_text_field(line, "message").find(kTrackedCustomer) == std::string_view::npos) {
      result.add_problem(fmt::format("line is of another customer: {:.300}", json::serialize(line)));
    }
    return record;
  }

  void compare_with_ledger(ReturnedLines& returned, int64_t start_ns, int64_t complete_from_ns,
                           CheckResult& result) const {
    const SentLines sent = ledger_.get_sent_lines(service_, filter_, start_ns, range_.get_end_ns(), query_start_ns_);
    for (const SentLine& line : sent.lines) {
      const LineKey key{line.timestamp_ns, line.message_hash};
      const bool is_required = line.is_required && line.timestamp_ns >= complete_from_ns;
      if (!is_required && !returned.contains(key)) continue;
      Multiplicity& multiplicity = returned[key];
      ++multiplicity.sent;
      multiplicity.required += is_required ? 1 : 0;
    }
    // The server may normalise another spelling to "error", and the ledger would not list that line.
    const bool has_upper_bound = ledger_.knows_all_lines() && (filter_ == LineFilter::kAll || !has_other_levels());
    for (const auto& [key, multiplicity] : returned) {
      result.required_line_count += multiplicity.required;
      if (multiplicity.returned < multiplicity.required) {
        result.missing_line_count += multiplicity.required - multiplicity.returned;
        result.add_problem(fmt::format("the acknowledged line at {} is missing", format_rfc3339(key.first)));
      } else if (multiplicity.returned > multiplicity.sent && has_upper_bound && key.first >= sent.floor_ns) {
        result.excess_line_count += multiplicity.returned - multiplicity.sent;
        result.add_problem(fmt::format("the line at {} was returned {} times and sent {} times",
                                       format_rfc3339(key.first), multiplicity.returned, multiplicity.sent));
      }
    }
  }

  bool has_other_levels() const {
    return std::ranges::any_of(ledger_.get_sent_counts(service_, range_),
                               [](const auto& entry) { return entry.second.get_level_count(Level::kOther) > 0; });
  }

  const Ledger& ledger_;
  ServiceIndex service_;
  LineFilter filter_;
  BucketRange range_;
  int64_t query_start_ns_;
};

// Expects one particular line among the results.
class SingleLineQuery final : public CheckedQuery {
 public:
  SingleLineQuery(const Ledger& ledger, json::object expected, NameValuePairs parameters, std::string id)
      : is_unique_(ledger.has_distinct_lines()), expected_(std::move(expected)), id_(std::move(id)) {
    parameters_ = std::move(parameters);
    const std::string& query = parameters_.front().second;
    has_parser_ = query.find("} | json") != std::string::npos || query.find("} | logfmt") != std::string::npos;
    expected_["timestamp"] = format_rfc3339(get_timestamp_ns(expected_));
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    const json::array& lines = answer.at("lines").as_array();
    const size_t match_count =
        std::ranges::count_if(lines, [this](const json::value& line) { return is_expected(line); });
    result.required_line_count = 1;
    if (match_count == 0 && lines.size() < kLookupLimit) {
      result.missing_line_count = 1;
      result.add_problem(
          fmt::format("expected {:.2000} in {:.2000}", json::serialize(expected_), json::serialize(lines)));
    } else if (match_count > 1 && is_unique_) {
      result.excess_line_count = match_count - 1;
      result.add_problem(fmt::format("{} copies of {:.300}", match_count, json::serialize(expected_)));
    }
    for (const json::value& line : lines) {
      const std::string text = json::serialize(line);
      if (text.find(id_) == std::string::npos) result.add_problem(fmt::format("line lacks the id: {:.300}", text));
    }
  }

  bool is_expected(const json::value& line) const {
    if (!has_parser_ && parse_level(get_text_field(expected_, "level")) != Level::kOther)
      return line.as_object() == expected_;
    // A parser adds fields. The server derives the level and may move other fields into it.
    return std::ranges::all_of(expected_, [&](const json::key_value_pair& field) {
      const json::value* value = line.as_object().if_contains(field.key());
      return field.key() == "level" || (value != nullptr && *value == field.value());
    });
  }

  bool is_unique_;
  bool has_parser_ = false;
  json::object expected_;
  std::string id_;
};

class EmptyResultQuery final : public CheckedQuery {
 public:
  explicit EmptyResultQuery(NameValuePairs parameters) { parameters_ = std::move(parameters); }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    result.excess_line_count = answer.at("lines").as_array().size();
    if (result.excess_line_count > 0)
      result.add_problem(fmt::format("expected no lines: {:.300}", json::serialize(answer)));
  }
};

std::optional<json::object> parse_sent_line(std::string_view line) {
  json::error_code error;
  const json::value value = json::parse(line, error);
  return error || !value.is_object() ? std::nullopt : std::optional(value.get_object());
}

bool is_hex_id(std::string_view word) { return word.size() >= 16 && std::ranges::all_of(word, absl::ascii_isxdigit); }

std::string_view find_hex_id(std::string_view text) {
  while (!text.empty()) {
    const auto* end = std::ranges::find_if(text, [](char byte) { return !absl::ascii_isalnum(byte) && byte != '_'; });
    const std::string_view word(text.begin(), end);
    if (is_hex_id(word)) return word;
    text.remove_prefix(std::min(word.size() + 1, text.size()));
  }
  return {};
}

// `expected` is the newest line that `query` can return, so it is on the first page.
std::unique_ptr<CheckedQuery> make_preceding_lines_query(const Ledger& ledger, json::object expected, std::string query,
                                                         std::string_view required_text) {
  const int64_t end_ns = get_timestamp_ns(expected) + 1;
  std::string text(required_text);
  NameValuePairs parameters =
      make_log_parameters(std::move(query), end_ns - (60 * kBucketNs), end_ns, kNewestLineCount);
  return std::make_unique<SingleLineQuery>(ledger, std::move(expected), std::move(parameters), std::move(text));
}

}  // namespace

std::unique_ptr<CheckedQuery> make_phrase_lines_query(const Ledger& ledger, std::string_view line, Random& random) {
  constexpr size_t kMinPhraseBytes = 6;
  const std::optional<json::object> expected = parse_sent_line(line);
  if (!expected) return nullptr;
  std::vector<std::string_view> phrases;
  for (std::string_view text = get_text_field(*expected, "message"); !text.empty();) {
    const auto* end = std::ranges::find_if(text, [](char byte) { return !absl::ascii_isalpha(byte) && byte != ' '; });
    if (std::cmp_greater_equal(end - text.begin(), kMinPhraseBytes)) phrases.emplace_back(text.begin(), end);
    text.remove_prefix(std::min<size_t>(end - text.begin() + 1, text.size()));
  }
  if (phrases.empty()) return nullptr;
  const std::string_view phrase = random.draw_item(phrases);
  const std::string selector = make_service_selector(get_text_field(*expected, "service"));
  return make_preceding_lines_query(ledger, *expected, fmt::format(R"({} |= "{}")", selector, phrase), phrase);
}

std::unique_ptr<CheckedQuery> make_customer_lines_query(const Ledger& ledger, std::string_view line) {
  const std::optional<json::object> expected = parse_sent_line(line);
  const std::optional<ServiceIndex> service =
      expected ? ledger.find_service(get_text_field(*expected, "service")) : std::nullopt;
  const size_t start = line.find("cus_");
  if (!service || start == std::string_view::npos || ledger.get_request_format(*service) == RequestFormat::kNone)
    return nullptr;
  const std::string_view customer = line.substr(start, kTrackedCustomer.size());
  return make_preceding_lines_query(
      ledger, *expected, fmt::format(R"({} | customer_id="{}")", make_request_pipeline(ledger, *service), customer),
      customer);
}

std::unique_ptr<CheckedQuery> make_newest_lines_query(const Ledger& ledger, ServiceIndex service, LineFilter filter,
                                                      int64_t now_ns) {
  return std::make_unique<NewestLinesQuery>(ledger, service, filter, now_ns);
}

std::unique_ptr<CheckedQuery> make_id_lookup_query(const Ledger& ledger, std::string_view line, bool is_substring) {
  std::optional<json::object> expected = parse_sent_line(line);
  if (!expected) return nullptr;
  std::string id(get_text_field(*expected, "trace_id"));
  std::string query = fmt::format(R"({{trace_id="{}"}})", id);
  if (is_substring || !is_hex_id(id)) {
    id = find_hex_id(get_text_field(*expected, "message"));
    if (id.empty()) return nullptr;
    query = is_substring ? fmt::format(R"({{}} |= "{}")", id) : fmt::format(R"({{}} |~ "\\b{}\\b")", id);
  }
  const BucketRange hour = ledger.get_last_hour();
  const int64_t timestamp_ns = get_timestamp_ns(*expected);
  NameValuePairs parameters = make_log_parameters(std::move(query), std::min(hour.get_start_ns(), timestamp_ns),
                                                  std::max(hour.get_end_ns(), timestamp_ns + 1), kLookupLimit);
  return std::make_unique<SingleLineQuery>(ledger, std::move(*expected), std::move(parameters), std::move(id));
}

std::unique_ptr<CheckedQuery> make_absent_id_query(const CheckedQuery& lookup, Random& random) {
  static const RE2 id_pattern(R"re((?:trace_id="|\|= "|\\\\b)([[:xdigit:]]{16,}))re");
  NameValuePairs parameters = lookup.get_parameters();
  std::string& query = parameters.front().second;
  re2::StringPiece id;
  RE2::PartialMatch(query, id_pattern, &id);
  for (char& digit : std::span(query).subspan(id.data() - query.data(), id.size()))
    digit = "0123456789abcdef"[random.draw_below(16)];
  return std::make_unique<EmptyResultQuery>(std::move(parameters));
}

std::unique_ptr<CheckedQuery> make_content_query(const Ledger& ledger, std::string_view line) {
  std::optional<json::object> expected = parse_sent_line(line);
  if (!expected) return nullptr;
  const int64_t timestamp_ns = get_timestamp_ns(*expected);
  NameValuePairs parameters = make_log_parameters(make_service_selector(get_text_field(*expected, "service")),
                                                  timestamp_ns, timestamp_ns + 1, kLookupLimit);
  return std::make_unique<SingleLineQuery>(ledger, std::move(*expected), std::move(parameters), "");
}

}  // namespace wintrail::bench
