// Line filters and parsers of free text use templates, variables and the id index. Each must give the result of running
// the stages on every row.

#include <gtest/gtest.h>

#include "common/checksum.h"
#include "part/service_key.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

using Texts = std::initializer_list<std::string_view>;

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kStartNs = 1'800'000'000 * kSecondNs;
constexpr int64_t kBlockNs = 20 * kSecondNs;

class TextGenerator {
 public:
  explicit TextGenerator(uint64_t seed) : random(seed) {}

  // A block has only some of the irregularities, so that both the shortcuts and their fallbacks run.
  std::vector<TestRow> draw_block(int64_t start_ns) {
    irregular_rate_ = random.draw_element({0.0, 0.0, 0.002, 0.1}) * irregular_scale_;
    const double tenant_rate = random.draw_element({0.0, 0.0, 0.0, 0.2});
    const double late_rate = random.draw_element({0.0, 0.05});
    std::vector<TestRow> rows(random.draw_element<size_t>({5, 150, 600, max_block_size_}));
    for (TestRow& row : rows) {
      row.timestamp_ns = start_ns + static_cast<int64_t>(random.draw_index(kBlockNs)) -
                         (random.draw_bool(late_rate) ? 900 * kSecondNs : 0);
      row.service = make_service_key(random.draw_bool(tenant_rate) ? "other" : "", draw_text({"api", "api", "db"}));
      row.level = draw_text({"info", "error", ""});
      row.message = draw_message();
      if (random.draw_bool(0.9)) row.fields.push_back({"host", draw_text({"a", "b"})});
      if (!draw_irregular()) continue;
      row.fields.push_back({draw_text({"", "", kStreamLabelPrefix}) + draw_name(), draw_text({"", "GET", "404"})});
      if (random.draw_bool(0.3)) row.fields.push_back({"note", std::exchange(row.message, "")});
    }
    return rows;
  }

  std::string draw_query() {
    const bool has_parser = random.draw_bool(0.5);
    std::string query = draw_text({"{}", "{}", R"({service="api"})", R"({host="a"})", R"({level="error"})"});
    for (size_t count = random.draw_element<size_t>({1, 1, 2}); count > 0; --count) {
      if (!has_parser || random.draw_bool(0.3)) query += " " + draw_line_filter();
    }
    for (size_t count = has_parser ? random.draw_element<size_t>({1, 1, 2}) : 0; count > 0; --count) {
      query += " " + draw_parser();
      while (random.draw_bool(0.5)) query += " " + draw_later_stage();
    }
    return query;
  }

  std::string draw_name() { return draw_text({"method", "status", "status", "client", "took", "host", "level"}); }

  SeededRandom random;

 private:
  std::string draw_text(Texts texts) { return std::string(random.draw_element(texts)); }
  bool draw_irregular() { return random.draw_bool(irregular_rate_); }
  std::string draw_number() {
    if (draw_irregular()) return draw_text({"007", "0", "123456789", "12345678901234567890"});
    return fmt::to_string(random.draw_index(random.draw_element<uint64_t>({10, 1000, 100'000})));
  }
  std::string draw_address() {
    if (draw_irregular())
      return draw_text({"::1", "2001:DB8::0a", "::ffff:10.1.2.3", "010.1.2.3", "110.1.2.3.4", "a:1::1 .", "1:: ."});
    return fmt::format("{}.1.{}.{}", draw_text({"10", "10", "110"}), random.draw_index(4), random.draw_index(30));
  }

  // Few rows have each id, so that the index decides.
  std::string draw_id() {
    const uint64_t bits = 0x9e3779b97f4a7c15 * (1 + random.draw_index(60));
    std::string hex = fmt::format("{:016x}", bits);
    switch (id_kinds_[random.draw_index(id_kinds_.size())]) {
      case 0:
        return hex;
      case 1:
        return fmt::format("{}-{:04}-{}-{}-{}", hex.substr(8), bits % 9973, hex.substr(0, 4), hex.substr(4, 4),
                           hex.substr(2, 12));
      case 2:
        return fmt::format("cus_{}", 100'000 + (bits % 900'000));
      case 3:
        return fmt::format("{:012}", bits % 1'000'000'000'000);
      case 4:
        return hex + hex;
      default:
        return fmt::format("{:010X}", bits >> 24);
    }
  }
  std::string draw_embedded_id() {
    if (!draw_irregular()) return draw_id();
    return draw_text({"", "a", "7", "x", "_", "0123abcd", "é"}) + draw_id() + draw_text({"", "", "f", "0", "z", "-1"});
  }

  std::string draw_line() {
    const std::string word = draw_irregular() ? draw_text({"re\u017fet", "\u212ailled", "RE\u017fET", "größe", "\t"})
                                              : draw_text({"reset", "Reset", "refused", "KILLED", "done"});
    switch (random.draw_bool(0.7) ? main_shape_ : random.draw_index(5)) {
      case 0:
      case 1:
        return fmt::format(R"({} "{} /v2/{}/{} HTTP/1.1" {} {} rt={}.{})", draw_address(), draw_text({"GET", "PUT"}),
                           word, random.draw_bool(0.1) ? draw_embedded_id() : draw_number(),
                           draw_text({"200", "200", "404", "500", "4040"}), draw_number(), draw_number(),
                           draw_number());
      case 2:
        return fmt::format("request {} was {} after {} ms", draw_embedded_id(), word, draw_number());
      case 3:
        return fmt::format(R"({{"method":"{}","status":{},"id":"{}","msg":"{} by {}"}})", draw_text({"GET", "PUT"}),
                           random.draw_bool(0.9) ? draw_text({"200", "404"}) : draw_number(), draw_embedded_id(), word,
                           draw_address());
      default:
        return fmt::format("method={} took={}ms id={}", word, draw_number(), draw_embedded_id());
    }
  }

  // A long message has no variables after its head, and its further lines are in a dictionary of their own.
  std::string draw_message() {
    std::string message = draw_line();
    if (!random.draw_bool(long_rate_)) return message;
    const std::string separator = draw_text({" ", "\n", "\n\tat "});
    for (const size_t size = random.draw_element<size_t>({100, 400, 700}); message.size() < size;)
      message += separator + (random.draw_bool(0.3) ? draw_line() : "io.example.Handler.run(Handler.java:12)");
    return message;
  }

  std::string draw_regex() {
    return draw_text({"(?i)reset", "(?i)(refused|killed|reset)", R"((?i)was reset|" 404 )", R"(" 4\d\d )",
                      R"(\d{4}\.\d+)", "request .* reset", R"(^10\.)", R"(\d ms$)", R"(\b[0-9a-f]{16}\b)", R"(rt=\d\.)",
                      R"((?s)GET.*Handler.*404)", R"(java:\d+\)$)", R"(/\w+/[a-f0-9]+ )", "gr..e", "^.{60}$",
                      R"(took=\d{3,}ms|after 1)", R"((?m)^request)", R"(\B00\B)"});
  }

  std::string draw_parser() {
    if (random.draw_bool(0.2)) return draw_text({"| json", "| logfmt", "| json status"});
    if (random.draw_bool(0.4)) {
      return fmt::format("| pattern `{}`", draw_text({R"(<client> "<method> <_>" <status> <_>)", "<_> rt=<took>",
                                                      "<method> <level> <_>", R"(<_> HTTP/1.1" <status> <took> <_>)",
                                                      "request <client> was <status> after <took>", "<method>e<status>",
                                                      "10.<client>.<took> <host>", "<status>\n<method>", "<client>"}));
    }
    return fmt::format(
        "| regexp `{}`",
        draw_text({R"(^(?P<client>[0-9.]+) ")", R"( rt=(?P<took>[0-9.]+))", R"(" (?P<status>\d{3}) )",
                   R"(^(?P<client>\S+) "(?P<method>[A-Z]+) .*?" (?P<status>\d+)(?: x(?P<took>\d+))?)",
                   R"((?P<took>\d+) ?ms\b)", R"((?i)was (?P<status>reset|killed)|(?P<method>get))",
                   R"((?P<status>\d+?))", R"((?P<client>[0-9a-f]{8,}))", R"((?s)(?P<method>\w+).*:(?P<status>\d+)\)$)",
                   R"((?P<level>\w+)$)", R"(/v2/(?P<method>\C\C\C))", R"((?P<host>[^ ]*) (?P<took>.*)(\d+))"}));
  }

  std::string draw_later_stage() {
    return draw_text({"| status >= 404",
                      "| status > 998",
                      "| status >= 99000",
                      R"(| status="404")",
                      R"(| method!="")",
                      R"(| method=~"G.*" or took > 500)",
                      R"(| client=ip("10.1.2.0/24"))",
                      R"(| client!=ip("10.1.2.0/24"))",
                      R"(| __error__="")",
                      R"(| __error__!="")",
                      R"(| level="info")",
                      R"(| host="a")",
                      "| drop method",
                      "| line_format `{{.method}} {{.status}}` |= `GET 4`",
                      "| line_format `{{.host}}{{.took}}` !~ `a1`",
                      "| line_format `{{div 1000 .status}}` |= `2`",
                      "| line_format `{{.level}}{{.service}}`",
                      "| line_format `{{__line__}}{{.host}}` |= `0a`",
                      "|= `GET`",
                      "| label_format method=`{{.method | lower}}`",
                      "| label_format took=`{{.status}}`, status=`{{.took}}`",
                      "| label_format status=`{{div .status 100}}`",
                      "| label_format host=`{{trunc 3 .client}}{{.host}}`"});
  }

  std::string draw_line_filter() {
    const bool is_negated = random.draw_bool(0.2);
    const std::string prefix = is_negated ? "|= `` !" : "|";
    switch (random.draw_index(8)) {
      case 0:
        return fmt::format(R"({}= ip("{}"))", prefix,
                           draw_text({"10.1.2.3", "10.1.2.0/24", "10.0.0.0/8", "10.1.1.5-10.1.3.5", "0.0.0.0/0", "::1",
                                      "2001:db8::/32"}));
      case 1:
        return fmt::format("{}> `{}`", prefix, draw_text({R"(<_>" 404 <_>)", "request <_> was reset <_>", "<_>"}));
      case 2:
      case 3: {
        const std::string id = draw_text({"", "", "", "request ", "/"}) + draw_id();
        const size_t start = random.draw_element<size_t>({0, 0, 0, 1, 4});
        return fmt::format("{}= `{}{}`{}", prefix, id.substr(start), draw_text({"", "", "", " was", "f"}),
                           random.draw_bool(0.2) ? " or `" + draw_id() + "`" : "");
      }
      case 4:
        return fmt::format("{}= `{}`", prefix,
                           draw_text({"10.1.2.3", "1.2.", "404", "4040 1", "=7.", "12", "56789", "1.1\" 5", "0 ms",
                                      "23456789", "3456789012", "34567", "s_1"}));
      default:
        return fmt::format(fmt::runtime(random.draw_bool(0.1) ? "{}~ any_field(`{}`)" : "{}~ `{}`"), prefix,
                           draw_regex());
    }
  }

  const double irregular_scale_ = random.draw_element({0.0, 1.0, 1.0});
  const double long_rate_ = random.draw_element({0.0, 0.02, 0.3});
  const uint64_t main_shape_ = random.draw_index(5);
  const size_t max_block_size_ = random.draw_element<size_t>({1500, 1500, 1500, 12'000});
  const std::array<uint64_t, 2> id_kinds_ = {random.draw_index(6), random.draw_index(6)};
  double irregular_rate_ = 0;
};

void check_scans(TestShard& shard, TextGenerator& generator) {
  SeededRandom& random = generator.random;
  const std::string tenant = random.draw_bool(0.1) ? "other" : "";
  const logql::Dialect dialect = random.draw_element({logql::Dialect::kNative, logql::Dialect::kLoki});
  const TimeRange time_range{kStartNs - (random.draw_element<int64_t>({1000, 1000, -30}) * kSecondNs) + 1,
                             kStartNs + (200 * kSecondNs)};
  const std::string query = generator.draw_query();
  SCOPED_TRACE(fmt::format("{} in dialect {}", query, fmt::underlying(dialect)));
  if (random.draw_bool(0.2)) {
    const LogScan scan{.query = query,
                       .time_range = time_range,
                       .is_forward = random.draw_bool(0.5),
                       .limit = 3000,
                       .needs_first_line = true,
                       .dialect = dialect};
    ASSERT_EQ(shard.read_all_pages(scan, tenant), shard.compute_expected(scan, tenant));
    return;
  }
  CountScan scan{.query = query, .time_range = time_range, .dialect = dialect};
  scan.step = scan.range = random.draw_element({Duration(10s), Duration(time_range.max_ns - time_range.min_ns + 1)});
  scan.fails_on_error = dialect == logql::Dialect::kLoki;
  scan.counts_bytes = random.draw_bool(0.05);
  if (!scan.counts_bytes && random.draw_bool(0.15)) {
    scan.query += random.draw_element({" | unwrap took", R"( | unwrap status | __error__="")"});
    scan.accumulation = Accumulation::kDistribution;
  }
  if (random.draw_bool(0.05)) scan.labels.mode = LabelSelection::Mode::kStream;
  std::set<std::string> names;
  for (size_t count = random.draw_index(3); count > 0; --count) names.insert(generator.draw_name());
  scan.labels.names.assign(names.begin(), names.end());
  SCOPED_TRACE(fmt::format("{} by ({})", scan.query, fmt::join(names, ", ")));
  ASSERT_EQ(shard.run_scan(scan, tenant), shard.compute_expected(scan, tenant));
}

void check_seed(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  TextGenerator generator(seed);
  SeededRandom& random = generator.random;
  TestShard shard;
  for (int64_t block = 0; block < 4; ++block) {
    shard.insert_rows(generator.draw_block(kStartNs + (block * kBlockNs)));
    if (block > 0 && random.draw_bool(0.6)) shard.merge_all_parts();
    if (random.draw_bool(0.15)) {
      shard.delete_rows([salt = random.draw_bits()](std::string_view message) {
        return (compute_checksum(message) ^ salt) % 5 == 0;
      });
    }
    for (int index = 0; index < 12 && !testing::Test::HasFailure(); ++index) check_scans(shard, generator);
  }
}

TEST(TextSearchTest, ScansAgreeWithTheStages) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) check_seed(seed);
}

TEST(TextSearchTest, AParsedLabelReplacesAComputedOneWhoseNameItFoldsTo) {
  TestShard shard;
  shard.insert_rows({{kStartNs, "api", "", R"({"café":"parsed"})"}});
  for (const std::string stage : {"pattern `<caf_>:`", "regexp `(?P<caf_>:)`", "label_format caf_=`text`"}) {
    for (const logql::Dialect dialect : {logql::Dialect::kNative, logql::Dialect::kLoki}) {
      const CountScan scan{.query = "{} | " + stage + " | json",
                           .time_range = {kStartNs, kStartNs},
                           .labels = {.names = {"caf_"}},
                           .dialect = dialect};
      EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan)) << stage;
    }
  }
}

TEST(TextSearchTest, ACaptureOfALineWithVeryManyFieldsAgreesWithTheStage) {
  TestRow row{kStartNs, "api", "", "GET /"};
  for (int index = 0; index < 10'000; ++index) row.fields.push_back({fmt::format("key{}", index), "a"});
  TestShard shard;
  shard.insert_rows({row});
  const CountScan scan{
      .query = "{} | pattern `<method> `", .time_range = {kStartNs, kStartNs}, .labels = {.names = {"method"}}};
  EXPECT_EQ(shard.run_scan(scan), (TestShard::Cells{{{"method=GET\xff", 0}, {1}}}));
  EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan));
}

// The budget of a column ends within the granule, so its remaining rows go through the stages, in several steps.
TEST(TextSearchTest, RowsBeyondTheBudgetOfAColumnAgreeWithTheStages) {
  std::vector<TestRow> rows(8000);
  for (int64_t index = 0; index < std::ssize(rows); ++index)
    rows[index] = {kStartNs + index, "api", "", fmt::format("é {} {}", index % 1000, std::string(3000, 'x'))};
  TestShard shard;
  shard.insert_rows(rows);
  const CountScan scan{.query = R"({} | regexp ` (?P<digit>\d)\d ` | digit > 3)",
                       .time_range = {kStartNs, kStartNs + kSecondNs},
                       .step = 2s,
                       .range = 2s,
                       .labels = {.names = {"digit"}}};
  EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan));
  EXPECT_LT(shard.max_slice_cost, 30ms);
}

// Each value of --gtest_random_seed checks other seeds.
TEST(TextSearchTest, DISABLED_Soak) {
  const uint64_t first_seed = uint64_t{1000} * testing::UnitTest::GetInstance()->random_seed();
  for (uint64_t seed = first_seed; seed < first_seed + 300 && !HasFailure(); ++seed) check_seed(seed);
}

}  // namespace
}  // namespace wintrail
