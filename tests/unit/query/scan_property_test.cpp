// Whatever indexes, columns and caches a scan uses, it must give the result of running the stages on every row.

#include <gtest/gtest.h>
#include <re2/re2.h>

#include "common/checksum.h"
#include "common/json_text.h"
#include "part/service_key.h"
#include "query/pipeline/regex_analysis.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;
using Texts = std::initializer_list<std::string_view>;

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kMinuteNs = 60 * kSecondNs;
constexpr int64_t kStartNs = 1'800'000'000 * kSecondNs;
constexpr int64_t kBlockNs = 20 * kSecondNs;

class ScanGenerator {
 public:
  // `has_edge_cases` adds ordered samples, escapes, rows without a message, long labels, non-ASCII words and extreme
  // numbers.
  // `has_word_searches` adds the filters of --word, and nested, truncated and logfmt texts for them.
  ScanGenerator(uint64_t seed, bool has_edge_cases, bool has_word_searches = false)
      : random(seed), has_edge_cases_(has_edge_cases), has_word_searches_(has_word_searches) {}

  // A block has only some of the irregularities, so that both the shortcuts and their fallbacks run.
  std::vector<TestRow> draw_block(int64_t start_ns) {
    const auto draw_rate = [&] { return random.draw_element({0.0, 0.0, 0.03, 0.5}); };
    const double stream_rate = random.draw_element({0.0, 0.5, 1.0}) * stream_scale_;
    const double skew_rate = random.draw_element({0.0, 0.05});
    const double tenant_rate = draw_rate();
    irregular_rate_ = draw_rate() * irregular_scale_;
    if (has_edge_cases_) edge_rate_ = random.draw_element({0.0, 0.01, 0.2, 0.9});
    std::vector<TestRow> rows(random.draw_element<size_t>({5, 150, 150, 1500, max_block_size_}));
    for (TestRow& row : rows) {
      row.timestamp_ns = start_ns + draw_time(kBlockNs) +
                         (random.draw_bool(skew_rate) ? draw_time(2000 * kSecondNs) - 1000 * kSecondNs : 0);
      row.service = make_service_key(random.draw_bool(tenant_rate) ? "other" : "",
                                     draw_text({"api", "api", "api", "db", "web", "unknown_service"}));
      row.level = draw_text({"info", "info", "error", ""});
      row.message = draw_message();
      if (random.draw_bool(stream_rate)) add_stream_labels(row);
      add_fields(row);
      if (draw_edge_case(edge_rate_)) add_edge_case(row);
      if (has_name_conflicts && draw_irregular()) add_name_conflicts(row);
    }
    return rows;
  }

  std::string draw_log_query() {
    std::string query = "{";
    for (size_t count = random.draw_element<size_t>({0, 0, 1, 1, 2}); count > 0; --count) {
      query += draw_matcher() + (count > 1 ? "," : "");
    }
    query += "}";
    for (size_t count = random.draw_index(4); count > 0; --count) query += " " + draw_stage();
    return query;
  }

  CountScan draw_count_scan() {
    CountScan scan{.query = draw_log_query(), .dialect = draw_dialect()};
    scan.fails_on_error = scan.dialect == logql::Dialect::kLoki && random.draw_bool(0.7);
    scan.counts_parser_errors = random.draw_bool(0.3);
    scan.labels = {
        .mode = random.draw_element({Mode::kNamed, Mode::kNamed, Mode::kNamed, Mode::kStream, Mode::kAllExcept}),
        .uses_service_alias = random.draw_bool(0.5),
        .includes_metadata = random.draw_bool(0.3)};
    std::set<std::string> names;
    for (size_t count = random.draw_index(4); count > 0; --count) names.insert(draw_name());
    scan.labels.names.assign(names.begin(), names.end());
    if (random.draw_bool(0.25)) {
      scan.query += " | unwrap " + draw_text({"status", "took", "duration(took)", "bytes(status)", "http_code"}) +
                    draw_text({"", R"( | __error__="")"});
      scan.accumulation =
          draw_edge_case(0.7)
              ? random.draw_element({Accumulation::kFirst, Accumulation::kLast, Accumulation::kSequence})
              : Accumulation::kDistribution;
    } else {
      scan.counts_bytes = random.draw_bool(0.15);
    }
    scan.step = Duration(random.draw_element<int64_t>({1, 7, 15, 60}) * kSecondNs);
    scan.range = Duration(random.draw_element<int64_t>({5, 15, 60, 100, 3000}) * kSecondNs);
    const int64_t end_ns = kStartNs + draw_time(200 * kSecondNs) + (random.draw_bool(0.3) ? scan.range.count() / 2 : 0);
    scan.time_range = {
        end_ns - (random.draw_element<int64_t>({0, 0, 3, 20}) * scan.step.count()) - scan.range.count() + 1, end_ns};
    return scan;
  }

  // A scan of a kind that rollups often answer, over windows of minutes.
  CountScan draw_minute_scan() {
    CountScan scan = draw_count_scan();
    if (random.draw_bool(0.7)) {
      scan.query = "{" + (random.draw_bool(0.5) ? draw_matcher() : "") + "}";
      if (random.draw_bool(0.3))
        scan.query += draw_text({" |= `timeout`", " != `Timeout`", " |~ `(?i)timeout k`", " |= `route` != `done`"});
      scan.query += draw_text({"", " | json", R"( | json | __error__="")", " | logfmt"});
      if (random.draw_bool(0.5)) scan.query += " | " + draw_label_filter();
      if (scan.accumulation != Accumulation::kCount) {
        scan.query += " | unwrap " + draw_text({"status", "took", "duration(took)"});
        scan.accumulation = Accumulation::kDistribution;
      }
      scan.labels.mode = Mode::kNamed;
    }
    scan.step = random.draw_element<int64_t>({1, 1, 2, 5}) * Duration(kMinuteNs);
    scan.range = random.draw_element<int64_t>({1, 1, 3, 60}) * Duration(kMinuteNs);
    const int64_t offset_ns = random.draw_element<int64_t>({0, 0, 0, -1, draw_time(kMinuteNs)});
    const int64_t end_ns = kStartNs + (random.draw_element<int64_t>({2, 5, 7, 30}) * kMinuteNs) + offset_ns;
    scan.time_range = {
        end_ns - (random.draw_element<int64_t>({0, 0, 3, 40}) * scan.step.count()) - scan.range.count() + 1, end_ns};
    return scan;
  }

  logql::Dialect draw_dialect() { return random.draw_element({logql::Dialect::kNative, logql::Dialect::kLoki}); }

  int64_t draw_time(int64_t end_ns) {
    const auto time_ns = static_cast<int64_t>(random.draw_index(end_ns));
    return random.draw_bool(0.5) ? time_ns : time_ns / kSecondNs * kSecondNs;
  }

  SeededRandom random;
  // Adds fields that a line shows under another name, and queries for those names.
  bool has_name_conflicts = false;
  // Gives `took` few enough values for a rollup.
  bool has_few_durations = false;

  std::string draw_id_query() {
    const std::string id = draw_id();
    return fmt::format(
        fmt::runtime(draw_text({"{{trace_id=`{0}`}}", "{{}} |= `{0}`", R"({{}} |~ `\b{0}\b`)", "{{}} |= `id {0}`",
                                "{{trace_id=~`{0}|{1}`}}", "{{level=`info`}} |~ `{0}|{1}`", "{{}} |= `{2}`",
                                R"({{}} |~ any_field(`\b{0}\b`))", "{{}} | json | trace_id=`{0}`"})),
        id, draw_id(), id.substr(3));
  }

 private:
  void add_name_conflicts(TestRow& row) {
    if (random.draw_bool(0.5)) {
      const std::string name = draw_text({"service", "service_name", "service.name", "message", "level"});
      row.fields.insert(row.fields.begin(), {std::string(kStreamLabelPrefix) + name, draw_text({"api", "db"})});
    }
    const bool has_stream_labels = std::ranges::any_of(row.fields, is_stream_label, &TestField::path);
    for (size_t count = random.draw_index(3); count > 0; --count) {
      const std::string path = has_stream_labels && random.draw_bool(0.5)
                                   ? draw_text({"service", "message", "level", "service\377name"})
                                   : draw_text({"service_name", "service_raw", "host", "host_raw", "host\377name",
                                                "service_name_extracted"});
      row.fields.push_back({path, draw_text({"api", "db", "a"})});
    }
  }

  std::string draw_text(Texts texts) { return std::string(random.draw_element(texts)); }
  bool draw_irregular() { return random.draw_bool(irregular_rate_); }
  bool draw_edge_case(double rate) { return has_edge_cases_ && random.draw_bool(rate); }
  std::string draw_edge_number() {
    return draw_text({"0", "-0", "-0.0", "4294967295", "4294967296", "9007199254740993", "9223372036854775807",
                      "-9223372036854775808", "18446744073709551616", "123456789012345678901234567890", "1e308",
                      "1e999", "5e-324", "0.1234567890123456789", "00000000404", "404.000000000000000001", "null"});
  }
  // Few rows have each id, so that the index decides.
  std::string draw_word() {
    return fmt::format(fmt::runtime(draw_text({"order_4821{}", "b123456{}", "a.{}@b"})), random.draw_index(4));
  }
  std::string draw_word_text() {
    std::string text = draw_text({"a\n", "\t", "\r", "\x01", "\x1b[31m", "é", "<", "C:\\n", "a "}) + draw_word() + " b";
    for (size_t depth = random.draw_index(3); depth > 0; --depth) {
      std::string quoted;
      append_json_string(quoted, text);
      text = fmt::format(fmt::runtime(draw_text({R"({{"a":{}}})", "[1,{}]", "msg={}", R"(got {{"a":[{}]}})"})), quoted);
      if (random.draw_bool(0.4)) text.resize(text.rfind('b') + 1);
    }
    return text;
  }
  std::string draw_word_filter() {
    const std::string word = RE2::QuoteMeta(draw_word());
    const std::string_view prefix =
        random.draw_bool(0.7) ? std::string_view(get_control_or_logfmt_escape_pattern()) : kControlSequencePattern;
    return fmt::format(
        fmt::runtime(draw_text({"|~ any_field(`{}`)", "|~ any_field(`{}`)", "|= `` !~ any_field(`{}`)", "|~ `{}`"})),
        fmt::format(R"(\b{0}\b|{1}{0}\b)", word, prefix));
  }

  std::string draw_edge_text() {
    if (has_word_searches_) return draw_word_text();
    return draw_text({"a\norder_48213 b", "a\tb1234567", "\x1b[31morder_48213\x1b[0m", "\x01order_48213",
                      "a\\norder_48213", "\"order_48213\"", "José order_48213é", "日本語 タイムアウト", "TİMEOUT K",
                      "x\ufffdy", "x y", "a/b", "l1\nl2"});
  }

  void add_edge_case(TestRow& row) {
    std::string quoted;
    append_json_string(quoted, draw_edge_text());
    switch (random.draw_index(8)) {
      case 0:
        row.message.clear();
        return row.fields.push_back(
            {draw_text({"route", "user", " route", "k\norder_48213", "key_20270108"}), draw_edge_text()});
      case 1:
        row.message.clear();
        return row.fields.push_back({draw_text({"status", "http\377code"}), draw_edge_number(), FieldType::kJson});
      case 2:
        row.message =
            fmt::format(R"({{"status":{},"took":{},"route":{}}})", draw_edge_number(), draw_edge_number(), quoted);
        return;
      case 3:
        row.message =
            fmt::format("status={} route={}", draw_edge_number(), random.draw_bool(0.8) ? quoted : "x\ufffdy");
        return;
      case 4:
        row.message = fmt::format("{} after {} ms {}", draw_edge_text(), draw_edge_number(), draw_edge_text());
        return;
      case 5:
        return row.fields.push_back({"list", "[" + quoted + draw_text({"]", R"(,"a\/b"])"}), FieldType::kJson});
      case 6:
        return row.fields.push_back({draw_text({"status", "took"}), draw_edge_number(), FieldType::kJson});
      default:
        if (!random.draw_bool(0.1)) return row.fields.push_back({"route", draw_edge_text()});
        row.fields.push_back({draw_text({"", kStreamLabelPrefix}) + draw_text({"service", "service_name"}),
                              std::string(random.draw_element({kMaxServiceBytes, kMaxServiceBytes + 1}), 'w')});
    }
  }

  std::string draw_edge_stage() {
    if (random.draw_bool(0.25)) {
      return "| " + draw_text({"status", "took", "http_code"}) + draw_text({" > ", " == ", " <= ", " != "}) +
             draw_text({"0", "404", "4294967295", "9007199254740992", "9223372036854775807", "1e308"});
    }
    if (random.draw_bool(0.15)) {
      return fmt::format("|= `` {} any_field(`{}`, service, level)", draw_text({"|~", "|~", "!~", "|=", "!="}),
                         draw_text({"api", "db", "error", "(?i)INFO", "^$", "^w", R"(\border_48213\b)"}));
    }
    const std::string operand = draw_text(
        {R"(\border_48213\b)", R"(\bnorder_48213\b)", R"(\\norder_48213 b)", R"(\\u0001order_48213")",
         R"(\btb1234567\b)", R"(\bb1234567\b)", R"("key_20270108")", R"(\b31morder_48213\b)", "a\\nord", "José",
         "(?i)JOSÉ", "(?i)timeout k", "タイム", "\ufffd", "a/b.", R"(\b18446744073709551616\b)", "4294967296", "-0"});
    const std::string symbol = draw_text({"|~", "|~", "|~", "!~", "|="});
    return fmt::format(fmt::runtime(random.draw_bool(0.3) ? "|= `` {} any_field(`{}`)" : "|= `` {} `{}`"), symbol,
                       operand);
  }

  std::string draw_id() { return fmt::format("{:016x}", 0xfedcba9876543210 * (1 + random.draw_index(300))); }
  std::string draw_status() {
    return draw_irregular() ? draw_text({"", "0500", "5e2", "-1", "abc", "1KB"})
                            : draw_text({"200", "200", "404", "500"});
  }
  std::string draw_duration() {
    return draw_irregular()
               ? draw_text({"15ms", "1.5s", "123456789.5"})
               : fmt::format("{}.{:02}", random.draw_index(9), random.draw_index(has_few_durations ? 1 : 100));
  }

  std::string draw_json() {
    const std::string status = draw_status();
    std::string text =
        fmt::format(R"({{"status":{},"took":"{}","http":{{"code":{}}},"user":"u{}")", status.empty() ? "null" : status,
                    draw_duration(), random.draw_index(3), random.draw_index(400));
    if (random.draw_bool(0.2))
      text += fmt::format(R"(,"route":"/a/{}","trace_id":"{}")", random.draw_index(3), draw_id());
    if (draw_irregular()) {
      text += draw_text({R"(,"status":"404")", R"(,"route":"\/a\/1")", R"(,"route":"")", R"(,"host":"b")",
                         R"(,"level":"ERROR")", R"(,"service":"db")", R"(,"http.code":7)", R"(,"route":[1])",
                         R"(,"route":{"a":1})", R"(,"route":{})", R"(," route ":"x")", R"(,"__error__":"own")",
                         R"(,"rout\u0065":"/a/1")", R"(,"":{"route":"/a/2"})", R"(,"route":"\u12")", R"(,"状態":"a")",
                         R"(,"service_name":"web")", R"(,"route":"\ud800")"});
    }
    return draw_irregular() ? draw_text({"", " "}) + text + draw_text({"", "} x", "}"}) : text + "}";
  }

  std::string draw_logfmt() {
    std::string text = fmt::format(R"(status={} took={} msg="a timeout" user=u{})", draw_status(), draw_duration(),
                                   random.draw_index(400));
    if (random.draw_bool(0.2)) text += fmt::format(" route=/a/{} http.code=1", random.draw_index(3));
    if (draw_irregular())
      text += draw_text({" status=404", R"( route="/a\/1")", " route=", " level=warn", " host=a=b", R"( route="x)",
                         " route=null", " route"});
    return text;
  }

  std::string draw_message() {
    if (draw_irregular())
      return draw_text(
          {"", "", "[1]", "{}", R"("text")", "INFO done status=500 took=1.5", R"({"msg":"x status=404 y"})"});
    const uint64_t shape = random.draw_bool(0.5) ? main_shape_ : random.draw_index(shape_count_) + main_shape_;
    if (shape % 3 == 0) return draw_json();
    if (shape % 3 == 1) return draw_logfmt();
    return fmt::format("{} after {} ms{}", draw_text({"timeout", "Timeout", "done"}), random.draw_index(3000),
                       random.draw_bool(0.1) ? " id " + draw_id() : "");
  }

  void add_stream_labels(TestRow& row) {
    const auto add_label = [&](std::string_view name, std::string value) {
      row.fields.push_back({fmt::format("{}{}", kStreamLabelPrefix, name), std::move(value)});
    };
    if (random.draw_bool(0.5)) add_label("host", draw_text({"a", "b", "c"}));
    if (random.draw_bool(0.3)) add_label("level", draw_text({"ERROR", "info"}));
    add_label("pod", draw_irregular() ? draw_id() : draw_text({"p1", "p2"}));
    if (random.draw_bool(0.3)) {
      add_label(draw_text({"service", "service_name"}),
                draw_irregular() ? draw_text({"db", "billing"}) : std::string(get_key_service(row.service)));
    }
  }

  void add_fields(TestRow& row) {
    if (random.draw_bool(0.9)) row.fields.push_back({"host", draw_text({"a", "b", "c"})});
    if (random.draw_bool(field_rate_)) row.fields.push_back({"status", draw_text({"200", "500"}), FieldType::kJson});
    if (random.draw_bool(field_rate_)) row.fields.push_back({"took", draw_duration()});
    if (random.draw_bool(field_rate_)) row.fields.push_back({"user", fmt::format("u{}", random.draw_index(400))});
    if (random.draw_bool(0.2)) row.fields.push_back({"trace_id", draw_id()});
    if (has_name_conflicts && random.draw_bool(0.3)) row.fields.push_back({"level", ""});
    if (!draw_irregular()) return;
    row.fields.push_back({draw_text({"host", "status", "http.code", "http\377code", "状態", "地域", "pod",
                                     "host_extracted", "__error__"}),
                          draw_status()});
    if (random.draw_bool(0.3)) {
      row.fields.push_back({draw_text({"level", "detected_level", "service", "service.name", "message", "level_raw"}),
                            draw_text({"", "error", "db"})});
    }
  }

  std::string draw_name() {
    if (has_name_conflicts && random.draw_bool(0.6)) {
      return draw_text({"service", "service", "service_name", "service_name", "service_raw", "service_raw_raw",
                        "service_raw_name", "service_name_extracted", "host_raw", "level_raw", "message_raw"});
    }
    if (random.draw_bool(0.1))
      return draw_text({"__error__", "host_extracted", "__", "absent", "trace_id", "detected_level", "message", "msg"});
    return draw_text(
        {"host", "status", "status", "user", "route", "pod", "http_code", "took", "level", "service", "service_name"});
  }

  std::string draw_matcher() {
    if (has_name_conflicts && random.draw_bool(0.6)) return draw_name() + draw_text({"=`api`", "=`db`", "!=`a`"});
    if (draw_edge_case(0.1)) {
      return draw_text({"service", "service_name"}) + "=`" +
             std::string(random.draw_element({kMaxServiceBytes, kMaxServiceBytes + 1}), 'w') + "`";
    }
    if (draw_edge_case(0.3)) {
      return draw_text({R"(route="x y")", "route=`x\ufffdy`", R"(route="a\norder_48213 b")", R"(route=~"l1.l2")",
                        R"(route="José order_48213é")", R"(status="18446744073709551616")", R"(status="-0")",
                        R"(status="null")", R"(route_extracted!="")", R"(service_name=~"w+")"});
    }
    if (random.draw_bool(0.3))
      return draw_name() + draw_text({R"(="")", R"(!="")", R"(=~".+")", R"(=~".*[1a]")", R"(!~"a|500|")"});
    return draw_text({R"(service="api")", R"(service="db")", R"(service_name=~"db|billing")", R"(service=~"w.*")",
                      R"(service!="api")", R"(level="error")", R"(level="ERROR")", R"(detected_level!="unknown")",
                      R"(host="a")", R"(host!="b")", R"(status="500")", R"(status="500")", R"(status=~"4..|5..")",
                      R"(user="u7")", R"(route="/a/1")", R"(route="null")", R"(pod="p1")", R"(http_code="1")",
                      R"(trace_id="fedcba9876543210")"});
  }

  std::string draw_label_filter() {
    if (random.draw_bool(0.5)) return draw_matcher();
    return draw_text({"status >= 404", "status != 200", "took > 4.5", "took < 1s", "status > 300B", "http_code == 1",
                      "route > 1", "took > 1000", R"(__error__="")", R"(__error__!="")", R"(host=ip("10.0.0.0/8"))"});
  }

  std::string draw_stage() {
    if (has_word_searches_ && random.draw_bool(0.5)) return draw_word_filter();
    if (draw_edge_case(0.3)) return draw_edge_stage();
    switch (random.draw_index(8)) {
      case 0:
        return draw_text({R"(|= "timeout")", R"(!= "timeout")", R"(|~ "(?i)timeout")", R"(!~ "after 1\\d ms")",
                          R"(|= "12")", R"(|= "host")", R"(|~ "^.{20}$")", R"(|= "r 123")", R"(|= "7654")",
                          R"(|= ".5")", R"(|~ "\\bfedcba9876543210\\b")", R"(|= any_field("u1"))",
                          R"(|= "" != any_field("500"))", R"(|~ any_field("\\bfedcba9876543210\\b"))"});
      case 1:
      case 2:
      case 3:
        return draw_text({"| json", "| json", "| logfmt", "| logfmt",
                          "| json | logfmt | drop __error__, __error_details__",
                          R"(| json status, route, http_code="http.code")", R"(| json user="http", level)",
                          R"(| logfmt status, route="user")", "| logfmt --strict", "| logfmt --keep-empty"});
      case 4:
      case 5:
        return "| " + draw_label_filter();
      case 6:
        return fmt::format("| {} {} {}", draw_label_filter(), draw_text({"and", "or"}), draw_label_filter());
      default:
        return draw_text({"| drop __error__", "| drop host, level", R"(| drop status="500")",
                          "| keep host, status, level", "| line_format `{{.host}} {{div 1 .http_code}}`",
                          "| label_format route=host", "| pattern `<route> after <status> ms`", "| decolorize"});
    }
  }

  const bool has_edge_cases_;
  const bool has_word_searches_;
  double edge_rate_ = 0;
  const double irregular_scale_ = random.draw_element({0.0, 0.1, 1.0});
  const double stream_scale_ = random.draw_element({0.0, 1.0, 100.0});
  const double field_rate_ = random.draw_element({0.0, 0.0, 0.3, 1.0});
  const uint64_t main_shape_ = random.draw_index(3);
  const uint64_t shape_count_ = random.draw_element<uint64_t>({1, 3});
  const size_t max_block_size_ = random.draw_element<size_t>({600, 600, 600, 12'000});
  double irregular_rate_ = 0;
};

template <class Container>
std::string describe_difference(const Container& actual, const Container& expected) {
  const auto [actual_element, expected_element] = std::ranges::mismatch(actual, expected);
  const auto describe = [](const Container& elements, auto element) {
    return element == elements.end() ? "nothing" : testing::PrintToString(*element);
  };
  return fmt::format("got {}, expected {}", describe(actual, actual_element), describe(expected, expected_element));
}

void check_count_scan(TestShard& shard, const CountScan& scan, const std::string& tenant) {
  const TestShard::Cells actual = shard.run_scan(scan, tenant);
  const TestShard::Cells expected = shard.compute_expected(scan, tenant);
  EXPECT_TRUE(actual == expected) << fmt::format(
      "{} in dialect {}, mode {} of ({}): {}", scan.query, fmt::underlying(scan.dialect),
      fmt::underlying(scan.labels.mode), fmt::join(scan.labels.names, ","), describe_difference(actual, expected));
}

LogScan draw_log_scan(ScanGenerator& generator) {
  const int64_t min_ns = kStartNs + generator.draw_time(100 * kSecondNs) - (20 * kSecondNs);
  return {.query = generator.draw_log_query(),
          .time_range = {min_ns, min_ns + generator.draw_time(60 * kSecondNs)},
          .is_forward = generator.random.draw_bool(0.5),
          .limit = generator.random.draw_element<uint32_t>({300, 2000}),
          .format = generator.random.draw_element({LineFormat::kNativeWithProvenance, LineFormat::kLoki}),
          .max_bytes = generator.random.draw_element<uint64_t>({0, 100'000}),
          .needs_first_line = true,
          .dialect = generator.draw_dialect()};
}

void check_log_scan(TestShard& shard, const LogScan& scan, const std::string& tenant) {
  const std::vector<std::string> actual = shard.read_all_pages(scan, tenant);
  const std::vector<std::string> expected = shard.compute_expected(scan, tenant);
  EXPECT_TRUE(actual == expected) << fmt::format("{} in dialect {}: {}", scan.query, fmt::underlying(scan.dialect),
                                                 describe_difference(actual, expected));
}

// Some scans repeat over sliding windows, as those of a dashboard do, while blocks arrive, merge and expire.
void check_seed(uint64_t seed, bool has_edge_cases = false, bool has_deletions = false, bool has_word_searches = false,
                bool has_name_conflicts = false) {
  SCOPED_TRACE(fmt::format("seed {}, has_edge_cases {}, has_deletions {}", seed, has_edge_cases, has_deletions));
  ScanGenerator generator(seed, has_edge_cases, has_word_searches);
  generator.has_name_conflicts = has_name_conflicts;
  SeededRandom& random = generator.random;
  // A small count cache holds the timestamps of only the rows at a window's ends. A small index cache fills up with
  // some of a granule's columns.
  TestShard shard(
      {.index_cache_bytes = seed % 4 == 1 ? uint64_t{100'000} : 64 << 20,
       .count_cache_bytes = random.draw_bool(0.2) ? 0 : random.draw_element<uint64_t>({200'000, 48 << 20})});
  const auto draw_tenant = [&] { return random.draw_bool(0.15) ? "other" : ""; };
  std::vector<CountScan> repeated_scans(3);
  std::ranges::generate(repeated_scans, [&] { return generator.draw_count_scan(); });
  const int64_t shift_ns = random.draw_element<int64_t>({1, 15, 60}) * kSecondNs;
  for (int64_t block = 0; block < 8 && !testing::Test::HasFailure(); ++block) {
    if (has_name_conflicts && random.draw_bool(0.3))
      shard.label_rules = random.draw_element({logql::LabelRules::kCurrent, logql::LabelRules::kPrevious});
    shard.insert_rows(generator.draw_block(kStartNs + (block * kBlockNs)));
    if (const size_t count = shard.get_part_count(); count >= 2 && random.draw_bool(0.5)) {
      const size_t first = random.draw_index(count - 1);
      shard.merge_parts(first, random.draw_integer(first + 2, count));
    }
    if (shard.get_part_count() > 1 && random.draw_bool(0.1)) shard.drop_first_part();
    // Without a draw, so that a seed has the same scans with and without stubs.
    if (seed % 3 == 0 && block % 2 == 1)
      shard.tier_parts({.future_time_ns = kStartNs + (block * kBlockNs) + (seed % 2 == 0 ? 0 : 9 * kBlockNs)});
    if (has_deletions && random.draw_bool(0.5)) {
      const uint64_t salt = random.draw_bits();
      const auto deleted_percent = random.draw_element<uint64_t>({1, 1, 30, 97});
      shard.delete_rows(
          [=](std::string_view message) { return (compute_checksum(message) ^ salt) % 100 < deleted_percent; });
    }
    for (CountScan& scan : repeated_scans) {
      const int64_t offset_ns = random.draw_element<int64_t>(
          {0, shift_ns, shift_ns, shift_ns, scan.step.count(), generator.draw_time(shift_ns) - kSecondNs});
      scan.time_range = {scan.time_range.min_ns + offset_ns, scan.time_range.max_ns + offset_ns};
      check_count_scan(shard, scan, draw_tenant());
    }
    for (int index = 0; index < 5; ++index) check_count_scan(shard, generator.draw_count_scan(), draw_tenant());
    for (int index = 0; index < 2; ++index) check_log_scan(shard, draw_log_scan(generator), draw_tenant());
    if (!has_edge_cases) continue;
    LogScan tail_scan = draw_log_scan(generator);
    tail_scan.keeps_oversized_lines = true;
    check_log_scan(shard, tail_scan, draw_tenant());
  }
}

// Nearly all rows are in merged parts, whose rollups come from rows or from other rollups. Returns the number of scans
// that found lines without decoding a granule.
size_t check_rollup_seed(uint64_t seed) {
  SCOPED_TRACE(fmt::format("rollup seed {}", seed));
  ScanGenerator generator(seed, /*has_edge_cases=*/seed % 3 == 0);
  generator.has_name_conflicts = seed % 4 == 0;
  generator.has_few_durations = true;
  SeededRandom& random = generator.random;
  TestShard shard({.count_cache_bytes = random.draw_element<uint64_t>({0, 48 << 20})});
  size_t undecoded_count = 0;
  for (int64_t block = 0; block < 8 && !testing::Test::HasFailure(); ++block) {
    shard.merge_options = {.format_version = random.draw_bool(0.1) ? kPartFormatVersion : kMaxPartFormatVersion,
                           .min_rollup_source_row_count = random.draw_element<uint64_t>({0, 0, UINT64_MAX})};
    shard.insert_rows(generator.draw_block(kStartNs + (block * 50 * kSecondNs)));
    const size_t count = shard.get_part_count();
    shard.merge_parts(count - 1, count);
    if (random.draw_bool(0.6)) shard.merge_parts(random.draw_index(count), count);
    if (seed % 5 == 0 && random.draw_bool(0.4)) {
      const uint64_t salt = random.draw_bits();
      shard.delete_rows([=](std::string_view message) { return (compute_checksum(message) ^ salt) % 100 < 3; });
    }
    for (int index = 0; index < 12; ++index) {
      const uint64_t old_row_count = shard.decoded_row_count;
      check_count_scan(shard, generator.draw_minute_scan(), random.draw_bool(0.15) ? "other" : "");
      undecoded_count += shard.decoded_row_count == old_row_count && shard.statistics.matched_line_count > 0 ? 1 : 0;
    }
    LogScan scan = draw_log_scan(generator);
    scan.time_range = {};
    scan.query = fmt::format("{{{}}} |= `{}`", random.draw_element({"", "level=`error`", "service=`db`"}),
                             random.draw_element({"INFO done", "タイム", "host=", "absent"}));
    check_log_scan(shard, scan, "");
  }
  return undecoded_count;
}

// Enough lookups for the parts to get id filters.
TEST(ScanPropertyTest, RepeatedIdLookupsAgreeWithTheStages) {
  for (uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ScanGenerator generator(seed, /*has_edge_cases=*/seed % 2 == 0);
    SeededRandom& random = generator.random;
    TestShard shard;
    for (int64_t block = 0; block < 20; ++block) {
      std::vector<TestRow> rows = generator.draw_block(kStartNs + (block * kSecondNs));
      rows.resize(std::min<size_t>(rows.size(), 300));
      shard.insert_rows(std::move(rows));
      if (block % 7 == 2) shard.merge_parts(shard.get_part_count() - 2, shard.get_part_count());
      if (block == 15 && seed % 3 == 0)
        shard.delete_rows([](std::string_view message) { return compute_checksum(message) % 3 == 0; });
      for (int index = 0; index < 3; ++index) {
        const std::string tenant = random.draw_bool(0.15) ? "other" : "";
        LogScan log_scan = draw_log_scan(generator);
        log_scan.query = generator.draw_id_query();
        log_scan.limit = random.draw_element<uint32_t>({1, 100});
        check_log_scan(shard, log_scan, tenant);
        check_count_scan(shard, {.query = log_scan.query, .time_range = log_scan.time_range, .step = 10s, .range = 10s},
                         tenant);
      }
    }
  }
}

// One service has several granules in each minute, and every step cuts a minute.
TEST(ScanPropertyTest, DividedMinutesAgreeWithTheStages) {
  for (uint64_t seed = 1; seed <= 5 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ScanGenerator generator(seed, /*has_edge_cases=*/seed == 5);
    generator.has_few_durations = true;
    SeededRandom& random = generator.random;
    TestShard shard({.count_cache_bytes = seed % 2 == 0 ? 0 : uint64_t{48} << 20});
    const std::vector<TestRow> samples = generator.draw_block(kStartNs);
    for (int64_t block = 0; block < 2; ++block) {
      std::vector<TestRow> rows(40'000);
      for (TestRow& row : rows) {
        row = samples[random.draw_index(samples.size())];
        row.timestamp_ns = kStartNs + (block * kMinuteNs) + generator.draw_time(kMinuteNs);
        if (random.draw_bool(0.9)) row.service = "api";
      }
      shard.insert_rows(std::move(rows));
    }
    shard.merge_all_parts();
    for (int index = 0; index < 12; ++index) {
      CountScan scan = generator.draw_minute_scan();
      const int64_t start_ns = kStartNs - generator.draw_time(kMinuteNs);
      scan.step = scan.range = 1min;
      scan.time_range = {start_ns + 1, start_ns + (3 * kMinuteNs)};
      check_count_scan(shard, scan, "");
    }
  }
}

TEST(ScanPropertyTest, CountsFromRollupsAgreeWithTheStages) {
  size_t undecoded_count = 0;
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) undecoded_count += check_rollup_seed(seed);
  EXPECT_GT(undecoded_count, 100);
}

TEST(ScanPropertyTest, DISABLED_RollupSoak) {
  const uint64_t first_seed = uint64_t{1000} * testing::UnitTest::GetInstance()->random_seed();
  for (uint64_t seed = first_seed; seed < first_seed + 200 && !HasFailure(); ++seed) check_rollup_seed(seed);
}

TEST(ScanPropertyTest, ScansAgreeWithTheStages) {
  for (uint64_t seed = 1; seed <= 25 && !HasFailure(); ++seed) check_seed(seed);
}

TEST(ScanPropertyTest, ScansOfEdgeCasesAgreeWithTheStages) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) check_seed(seed, /*has_edge_cases=*/true);
}

TEST(ScanPropertyTest, ScansOfPartsWithDeletedRowsAgreeWithTheStages) {
  for (uint64_t seed = 41; seed <= 52 && !HasFailure(); ++seed)
    check_seed(seed, /*has_edge_cases=*/true, /*has_deletions=*/true);
}

TEST(ScanPropertyTest, WordSearchesAgreeWithTheStages) {
  for (uint64_t seed = 53; seed <= 64 && !HasFailure(); ++seed)
    check_seed(seed, /*has_edge_cases=*/true, /*has_deletions=*/false, /*has_word_searches=*/true);
}

TEST(ScanPropertyTest, ScansOfConflictingNamesAgreeWithTheStages) {
  for (uint64_t seed = 65; seed <= 90 && !HasFailure(); ++seed) {
    check_seed(seed, /*has_edge_cases=*/false, /*has_deletions=*/false, /*has_word_searches=*/false,
               /*has_name_conflicts=*/true);
  }
}

TEST(ScanPropertyTest, AParsedLabelReplacesAPlaceholderStreamLabel) {
  TestShard shard;
  const std::string path = fmt::format("{}service_name", kStreamLabelPrefix);
  shard.insert_rows({{kStartNs, "unknown_service", "", R"({"service_name":"web"})", {{path, "unknown_service"}}}});
  const CountScan scan{.query = "{} | json",
                       .time_range = {kStartNs, kStartNs},
                       .labels = {.names = {"service_name"}},
                       .dialect = logql::Dialect::kLoki};
  EXPECT_EQ(shard.run_scan(scan), (TestShard::Cells{{{"service_name=web\xff", 0}, {1}}}));
}

TEST(ScanPropertyTest, AParsedLabelReplacesAFieldWhoseNameFoldsToTheSame) {
  for (const std::string field_name : {"地域", "__"}) {
    TestShard shard;
    shard.insert_rows({{kStartNs, "api", "", R"({"状態":"parsed"})", {{field_name, "stored"}}}});
    const CountScan scan{.query = "{} | json", .time_range = {kStartNs, kStartNs}, .labels = {.names = {"__"}}};
    EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan)) << field_name;
  }
}

// Each value of --gtest_random_seed checks other seeds.
TEST(ScanPropertyTest, DISABLED_Soak) {
  const uint64_t first_seed = uint64_t{1000} * testing::UnitTest::GetInstance()->random_seed();
  for (uint64_t seed = first_seed; seed < first_seed + 200 && !HasFailure(); ++seed)
    check_seed(seed, /*has_edge_cases=*/seed % 4 != 0, /*has_deletions=*/seed % 3 == 0,
               /*has_word_searches=*/seed % 4 == 1, /*has_name_conflicts=*/seed % 2 == 0);
}

}  // namespace
}  // namespace wintrail
