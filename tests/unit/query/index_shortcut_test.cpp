// An index may skip only rows that cannot match, in parts of every format version.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "part/service_alias.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

void expect_line_count(TestShard& shard, const std::string& query, size_t line_count,
                       logql::Dialect dialect = logql::Dialect::kNative) {
  const LogScan scan{.query = query, .limit = 100, .dialect = dialect};
  EXPECT_EQ(shard.compute_expected(scan).size(), line_count) << query;
  EXPECT_EQ(shard.read_all_pages(scan), shard.compute_expected(scan)) << query;
}

TEST(IdIndexShortcutTest, FindsEveryWordOfADerivedLine) {
  for (const uint32_t format_version : {1U, kPartFormatVersion}) {
    TestShard shard;
    shard.insert_rows({{1, "a", "", "", {{"error", "failed:\norder_48213 was\t1234567 \x1bzz1234 \x01item_12345 x"}}},
                       {2, "a", "", "", {{"key_20270108", "v"}, {"x\rkey_555555", "v"}}}},
                      format_version);
    for (const char* filter : {R"(|= `failed:\norder_48213 was`)", R"(|~ `\bnorder_48213\b`)", R"(|= `\t1234567 `)",
                               R"(|= ` \u001bzz1234 `)", R"(|~ `\bu0001item_12345 x`)", R"(|= `"key_20270108"`)",
                               R"(|~ `\\rkey_555555\b`)", R"(|= `:\norder_48213 was\t1234567 `)"}) {
      expect_line_count(shard, fmt::format("{{}} {}", filter), 1);
    }
  }
}

TEST(IndexShortcutTest, AParsedLevelKeepsItsNameOnlyBesideADetectedOne) {
  TestShard shard;
  for (int index = 0; index < 100; ++index) {
    const std::string message = fmt::format(R"({{"level":"WARNING","id":{}}})", index);
    shard.insert_rows({{1, "api", "warn", message, {{"level", ""}}}, {2, "api", "error", message, {{"pod", "p"}}}});
  }
  for (int round = 0; round < 2; ++round, shard.merge_all_parts()) {
    for (const char* query : {"{} | json | level=`WARNING`", "{} | json | level=`error`", "{level=`warn`}"})
      expect_line_count(shard, query, 100);
    expect_line_count(shard, "{} | json | level=`warn`", 0);
  }
}

TEST(IndexShortcutTest, EventsKeepThePreviousRulesUntilTheRaise) {
  TestShard shard;
  for (int index = 0; index < 50; ++index) {
    shard.insert_rows({{1, "api", "error", "text", {{"level_raw", "ERROR"}, {"error", "null", FieldType::kJson}}},
                       {2, "api", "info", fmt::format(R"({{"level":"debug","id":{}}})", index), {{"pod", "p"}}}});
  }
  for (int round = 0; round < 2; ++round, shard.merge_all_parts()) {
    for (const logql::LabelRules rules : {logql::LabelRules::kPrevious, logql::LabelRules::kCurrent}) {
      shard.label_rules = rules;
      const size_t previous_count = rules == logql::LabelRules::kPrevious ? 50 : 0;
      for (const char* query : {"{} | json | level=`error`", "{} | json | __error__!=``"}) {
        expect_line_count(shard, query, previous_count);
        expect_line_count(shard, query, 0, logql::Dialect::kLoki);
      }
      expect_line_count(shard, "{} | json | error=`null`", previous_count, logql::Dialect::kLoki);
    }
  }
}

TEST(IndexShortcutTest, CountFindsAFieldWhoseShownNameDependsOnAParsedLabel) {
  for (const auto& [message, name] :
       {std::pair("host_raw=p", "host_raw_raw"), std::pair("host_raw=p host_raw_raw=q", "host_raw_1")}) {
    TestShard shard;
    shard.insert_rows({{1, "api", "", message, {{"host", "hidden"}, {"host", "last"}}}});
    const std::string query = fmt::format("{{}} | logfmt | {}=`hidden`", name);
    expect_line_count(shard, query, 1);
    EXPECT_EQ(shard.run_scan(CountScan{.query = query, .time_range = {1, 2}}).size(), 1) << name;
  }
}

TEST(IndexShortcutTest, ADetectedLevelFieldPrecedesTheLevelInEveryFormat) {
  for (const uint32_t format_version : {1U, kPartFormatVersion}) {
    for (const char* const name : {"detected_level", "detected.level"}) {
      TestShard shard;
      shard.insert_rows({{1, "api", "info", "field", {{name, "error"}}}, {2, "api", "info", "plain"}}, format_version);
      for (const char* const query : {R"({} | detected_level="error")", R"({detected_level="error"})"}) {
        EXPECT_THAT(shard.read_all_pages({.query = query, .limit = 9}),
                    testing::ElementsAre(testing::HasSubstr("field")))
            << query << format_version;
      }
      EXPECT_THAT(shard.read_all_pages({.query = R"({} | detected_level="info")", .limit = 9}),
                  testing::ElementsAre(testing::HasSubstr("plain")));
      const CountScan count{.query = R"({} | detected_level="error")", .time_range = {1, 2}};
      EXPECT_EQ(shard.run_scan(count), shard.compute_expected(count)) << format_version;
    }
  }
}

TEST(IdIndexShortcutTest, AnIdThatStartsLikeAnEscapeStillUsesTheIndex) {
  TestShard shard;
  shard.insert_rows({{1, "a", "", "id bf92f3577b34da64"}});
  shard.insert_rows({{2, "a", "", "other"}, {3, "a", "", "", {{"key", "other"}}}});
  expect_line_count(shard, R"({} |~ `\bbf92f3577b34da64\b`)", 1);
  shard.run_scan(LogScan{.query = R"({} |~ `\bbf92f3577b34da64\b`)", .is_forward = true, .limit = 100});
  EXPECT_EQ(shard.statistics.scanned_line_count, 1);
}

TEST(IdIndexShortcutTest, AnExpressionFindsAnEscapedSlashInAnArray) {
  TestShard shard;
  shard.insert_rows({{1, "a", "", "m", {{"paths", R"(["\/api\/v1"])", FieldType::kJson}}}});
  expect_line_count(shard, R"({} |~ any_field(`/api/v\d`))", 1);
}

TEST(IdIndexShortcutTest, AnIdAfterTheEscapeOfCommonPunctuationIsFound) {
  for (const char* digits : {"002f", "003A", "0040", "0020", "201c", "201C", "00a0", "00AB", "2192", "ff1a"}) {
    TestShard shard;
    shard.insert_rows({{1, "api", "", fmt::format(R"({{"a":"\u{}7c1e55aa90d3b2f4"}})", digits)}});
    expect_line_count(shard, R"({} |~ any_field(`\b7c1e55aa90d3b2f4\b`))", 1);
  }
}

TEST(SubstringShortcutTest, AnExpressionOfPlainTextSeesEscapes) {
  TestShard shard;
  shard.insert_rows(
      {{1, "a", "", R"({"a":"Jos\u00e9 O\u0027Brien"})"}, {2, "a", "", "José O'Brien"}, {3, "a", "", "Jo"}});
  for (const char* expression : {"José", "José|Zoë", "(?i)o'brien"}) {
    expect_line_count(shard, fmt::format("{{}} |~ any_field(`{}`)", expression), 2);
    expect_line_count(shard, fmt::format("{{}} !~ any_field(`{}`)", expression), 1);
  }
}

TEST(SubstringShortcutTest, AWordWithPunctuationSkipsRowsWithOtherEscapes) {
  TestShard shard;
  shard.insert_rows(std::vector<TestRow>(5000, {1, "a", "", R"({"city":"Z\u00fcrich"})"}));
  // Reading the rows would cost over 2 ms.
  shard.cost_limit = 500us;
  expect_line_count(shard, R"({} |~ any_field(`\bconnection_refused\b`))", 0);
  EXPECT_LT(shard.max_slice_cost, shard.cost_limit);
}

TEST(IdIndexShortcutTest, ACompoundIdUsesAllItsTokens) {
  TestShard shard;
  shard.insert_rows({{1, "a", "", "ORD-20270109-48213377"}});
  shard.run_scan(LogScan{.query = R"({} |~ any_field(`\bORD-20270109-48213378\b`))", .limit = 9});
  EXPECT_EQ(shard.decoded_row_count, 0);
}

TEST(ColumnShortcutTest, AParsedLabelHasTheNameThatItsLineShows) {
  TestShard shard;
  for (const char* value : {"a", "b", "b"})
    shard.insert_rows({{1, "a", "", fmt::format(R"({{"message":"{0}","timestamp":"{0}"}})", value)}});
  for (const char* name : {"message_extracted", "timestamp_extracted"}) {
    expect_line_count(shard, fmt::format("{{}} | json | {}=`a`", name), 1);
    expect_line_count(shard, fmt::format("{{}} | json | keep {0} | {0}!=`a`", name), 2);
  }
}

TEST(IdIndexShortcutTest, AWordWithTheEscapeOfAnyPunctuationIsFound) {
  for (const char character : std::string_view(" !#%,-./:;@[_{|~")) {
    for (const auto& [first, last] :
         {std::pair("alice", "example"), std::pair("7c1e55aa", "90d3b2f47c1e"), std::pair("order48213", "1")}) {
      TestShard shard;
      shard.insert_rows({{1, "api", "", fmt::format(R"({{"a":"{}\u{:04X}{}"}})", first, int{character}, last)}});
      const std::string_view backslash = character == '_' || character == ' ' ? "" : "\\";
      expect_line_count(shard, fmt::format(R"({{}} |~ any_field(`\b{}{}{}{}\b`))", first, backslash, character, last),
                        1);
    }
  }
}

TEST(IdIndexShortcutTest, AnIdAfterTheEscapeOfANonAsciiCharacterIsFound) {
  for (const char* escape : {R"(\u53f7)", R"(\uD83D\uDE00)", R"(\u001F)", R"(\u007f)"}) {
    for (const uint32_t format_version : {1U, kPartFormatVersion}) {
      TestShard shard;
      const std::string text = fmt::format(R"(["{}7c1e55aa90d3b2f4"])", escape);
      shard.insert_rows({{1, "api", "", text}}, format_version);
      shard.insert_rows({{2, "api", "", "m", {{"a", text, FieldType::kJson}}}}, format_version);
      shard.insert_rows({{3, "api", "", "7c1e55aa90d3b2f4"}}, format_version);
      for (const char* selector : {"{}", R"({service="api"})"})
        expect_line_count(shard, fmt::format(R"({} |~ any_field(`\b7c1e55aa90d3b2f4\b`))", selector), 3);
      shard.merge_parts(0, 2);
      expect_line_count(shard, R"({} |~ any_field(`\b7c1e55aa90d3b2f4\b`) != "absent")", 3);
    }
  }
}

TEST(IdIndexShortcutTest, OnlyAPartThatMayHaveAnIdAfterAnEscapeIsSearchedAndOnlyOnce) {
  TestShard shard;
  for (const int64_t time_ns : {1, 2})
    shard.insert_rows({{time_ns, "api", "", R"(\u53f7 1234567890 \u003c1234567890)"}});
  const LogScan scan{.query = R"({} |~ any_field(`\b7c1e55aa90d3b2f4\b`))", .is_forward = true, .limit = 9};
  shard.run_scan(scan);
  EXPECT_EQ(shard.decoded_row_count, 0);
  // This summary says nothing about escapes, like one of an earlier release.
  shard.merge_all_parts();
  for (int repetition = 0; repetition < 2; ++repetition) {
    shard.run_scan(scan);
    EXPECT_EQ(shard.decoded_row_count, 2);
    EXPECT_EQ(shard.statistics.scanned_line_count, 0);
  }
}

TEST(ServiceShortcutTest, AFieldThatFoldsToABuiltInNameDoesNotReplaceIt) {
  TestShard shard;
  shard.insert_rows({{1, "a", "info", "m", {{"service·name", "b"}, {"detected·level", "error"}}}});
  for (const char* query :
       {"{service_name=`a`, detected_level=`info`}", "{} | drop absent | decolorize | service_name=`a`"})
    expect_line_count(shard, query, 1);
}

TEST(ServiceShortcutTest, ALabelThatIsTooLongForAnAliasRowCounts) {
  const std::string value(1025, 'w');
  for (const std::string name : {"service", "service_name"}) {
    const logql::Dialect dialect = name == "service" ? logql::Dialect::kLoki : logql::Dialect::kNative;
    TestShard shard;
    shard.insert_rows({{1, "billing", "", "long", {{std::string(kStreamLabelPrefix) + name, value}}}});
    shard.insert_rows({{2, "billing", "", "short", {{std::string(kStreamLabelPrefix) + name, "billing"}}}});
    for (int round = 0; round < 2; ++round, shard.merge_all_parts()) {
      for (const std::string& matcher : {"=`" + value + "`", std::string("=~`w+`"), std::string("=`billing`")}) {
        expect_line_count(shard, fmt::format("{{{}{}}}", name, matcher), 1, dialect);
      }
      CountScan scan{"{}", {0, 999}, 1000ns, 1000ns, {.names = {name}}};
      scan.dialect = dialect;
      EXPECT_EQ(shard.run_scan(scan).size(), 2);
    }
  }
}

TEST(ServiceShortcutTest, AFieldWithAnotherServiceIsServiceRawOnlyInTheNativeDialect) {
  const std::string prefix(kStreamLabelPrefix);
  TestShard shard;
  for (const std::string value : {"shop", "payments"})
    shard.insert_rows({{1, "shop", "", "a=1", {{prefix + "service_name", "shop"}, {"service", value}}},
                       {.timestamp_ns = kAliasTimestampNs, .service = make_alias_key("", value, "shop")}});
  for (int round = 0; round < 2; ++round, shard.merge_all_parts()) {
    for (const std::string pipeline : {"{}", "{} | logfmt", "{} | regexp `(?P<b>a)`"}) {
      expect_line_count(shard, pipeline + " | service=`shop`", 2);
      expect_line_count(shard, pipeline + " | service=`payments`", 0);
      expect_line_count(shard, pipeline + " | service_raw=`payments`", 1);
      CountScan scan{pipeline, {0, 999}, 1000ns, 1000ns, {.names = {"service"}}};
      EXPECT_EQ(shard.run_scan(scan).size(), 1);
      scan.labels.names = {"service_raw"};
      EXPECT_EQ(shard.run_scan(scan).size(), 2);
    }
    expect_line_count(shard, "{service=`payments`}", 1, logql::Dialect::kLoki);
    expect_line_count(shard, "{service_raw=`payments`}", 0, logql::Dialect::kLoki);
  }
}

TEST(ServiceShortcutTest, AFieldOfFormatVersion1IsNoAliasAfterAMerge) {
  TestShard shard;
  shard.insert_rows({{1, "checkout", "", "old", {{"service_name", "payments"}}}}, 1);
  // The last block gives the part an alias row, but of another granule.
  std::vector<TestRow> rows(20'000, {2, "web", "", "new"});
  shard.insert_rows(rows);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(shard.read_all_pages({.query = "{service_name=`checkout`}", .is_forward = true, .limit = 9}).size(), 1);
    if (round == 1) shard.insert_rows({{3, "worker", "", "new", {{"service_name", "billing"}}}});
    if (shard.get_part_count() > 1) shard.merge_all_parts();
  }
  expect_line_count(shard, "{service_name=`billing`}", 1);
  expect_line_count(shard, "{service_name=`worker`}", 0);
}

TEST(ServiceShortcutTest, AFieldOfFormatVersion1IsNoAliasBesideANewerOne) {
  TestShard shard({.count_cache_bytes = 0});
  shard.insert_rows({{1, "checkout", "", "old", {{"service_name", "payments"}}}}, 1);
  shard.insert_rows({{2, "checkout", "", "new", {{"service_name", "payments"}}}});
  const auto expect_line = [&](const std::string& query, std::string_view message) {
    const std::vector<std::string> lines = shard.read_all_pages({.query = query, .is_forward = true, .limit = 9});
    ASSERT_EQ(lines.size(), 1) << query;
    const std::string_view key = message == "old" ? "service_name_extracted" : "service_name";
    EXPECT_TRUE(lines[0].ends_with(fmt::format(R"("message":"{}","{}":"payments"}})", message, key))) << lines[0];
  };
  for (const bool is_merged : {false, true}) {
    if (is_merged) shard.merge_all_parts();
    for (const std::string stages : {"{} |", "{} | logfmt |", "{} | regexp `(?P<a>x)` |"}) {
      expect_line(stages + "service_name=`checkout`", "old");
      expect_line(stages + "service_name=`payments`", "new");
      expect_line(stages + "service_name_extracted=`payments`", "old");
    }
    EXPECT_EQ(shard.run_scan(CountScan{"{}", {0, 999}, 1000ns, 1000ns, {.names = {"service_name"}}}).size(), 2);
  }
}

TEST(ServiceShortcutTest, LabelsThatEqualTheServiceAreCountedFromTheIndex) {
  TestShard shard({.count_cache_bytes = 0});
  shard.insert_rows({{1, "billing", "", "m", {{std::string(kStreamLabelPrefix) + "service_name", "billing"}}}});
  const CountScan scan{"{service_name=~`b.*`}", {0, 999}, 1000ns, 1000ns, {.names = {"service_name"}}};
  EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan));
  EXPECT_EQ(shard.decoded_row_count, 0);
}

}  // namespace
}  // namespace wintrail
