// After the json stage, an event has the labels of its text, however it was sent.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"
#include "unit/query/event_generator.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

using logql::Dialect;
using logql::LabelRules;
using testing::ElementsAre;
using testing::HasSubstr;
using Labels = std::map<std::string, std::string>;

constexpr std::array kDialects = {Dialect::kNative, Dialect::kLoki};

class Pipeline {
 public:
  Pipeline(const std::string& stages, Dialect dialect)
      : plan_(make_scan_plan(logql::parse_log_query("{} " + stages, dialect))) {}

  // Returns all labels but those of the stream and of the built-in level, which every line has.
  Labels list_labels(const TestRow& stored) {
    Labels labels;
    visit_as_row(stored, [&](const Row& row) {
      line_.load_row(row, plan_.dialect);
      plan_.run_all_stages(line_);
      for (const Label& label : std::vector(line_.get_labels())) {
        if (label.is_listed() && label.origin != Label::Origin::kStream)
          labels.emplace(label.name, line_.find_label_value(label.name).value_or("absent"));
      }
    });
    return labels;
  }

  // Returns std::nullopt if a stage discards the line.
  std::optional<std::string> find_value(const TestRow& stored, const std::string& name) {
    std::optional<std::string> value;
    visit_as_row(stored, [&](const Row& row) {
      line_.load_row(row, plan_.dialect);
      if (plan_.run_all_stages(line_)) value = line_.get_label_value(name);
    });
    return value;
  }

 private:
  ScanPlan plan_;
  LogLine line_;
};

std::vector<std::string> draw_events(SeededRandom& random, size_t count) {
  std::vector<std::string> events(count);
  std::ranges::generate(events, [&] { return draw_event(random); });
  return events;
}

// A native filter must find each member that the Loki API finds.
void expect_native_members(const Labels& loki_labels, const TestRow& row, Pipeline& native, const std::string& event) {
  const Labels native_labels = native.list_labels(row);
  for (const auto& [name, value] : loki_labels) {
    if (name.starts_with("gr__e") || value.find(' ') != std::string::npos) continue;
    const auto label = native_labels.find(name == "service" ? "service_extracted" : name);
    ASSERT_TRUE(label != native_labels.end() && label->second == value) << name << " of " << event;
  }
}

TEST(EventLabelsTest, EventHasTheLabelsOfItsPushedText) {
  SeededRandom random(1);
  std::array pipelines = {Pipeline("| json", Dialect::kNative), Pipeline("| json", Dialect::kLoki)};
  for (int batch = 0; batch < 200; ++batch) {
    const std::vector<std::string> events = draw_events(random, 500);
    const std::vector<TestRow> pushed_rows = ingest_events(events, BodyFormat::kLokiJson);
    const std::array stored_rows = {ingest_events(events), ingest_events(events, BodyFormat::kElasticsearchBulk)};
    for (size_t index = 0; index < events.size(); ++index) {
      for (Pipeline& pipeline : pipelines) {
        const Labels expected = pipeline.list_labels(pushed_rows.at(index));
        for (const std::vector<TestRow>& rows : stored_rows) {
          Labels actual = pipeline.list_labels(rows.at(index));
          // The Loki API has the level under this name too.
          if (&pipeline == &pipelines[1] && !expected.contains("level")) actual.erase("level");
          ASSERT_EQ(actual, expected) << events[index];
        }
        if (&pipeline == &pipelines[1])
          ASSERT_NO_FATAL_FAILURE(expect_native_members(expected, stored_rows[0][index], pipelines[0], events[index]));
      }
    }
  }
}

TEST(EventLabelsTest, ExpressionsFindWhatTheyFindInThePushedText) {
  SeededRandom random(2);
  const std::vector<std::string> events = draw_events(random, 3000);
  const std::vector<TestRow> pushed_rows = ingest_events(events, BodyFormat::kLokiJson);
  const std::vector<TestRow> rows = ingest_events(events);
  for (const char* path :
       {"time", "ts", "timestamp", "timestamp.s", R"(["@t"])", "event", "ServiceName", "service.name",
        "service.version", "log.level", "severity", "message.id", "error[1]", "user.id", "name"}) {
    for (const Dialect dialect : kDialects) {
      // Many events have a field `status`.
      Pipeline pipeline(fmt::format("| json status=`{}`", path), dialect);
      for (size_t index = 0; index < events.size(); ++index) {
        ASSERT_EQ(pipeline.find_value(rows[index], "status"), pipeline.find_value(pushed_rows[index], "status"))
            << path << " of " << events[index];
      }
    }
  }
}

TEST(EventLabelsTest, ColumnsAndRollupsAgreeWithTheStages) {
  SeededRandom random(3);
  TestShard shard;
  for (const uint32_t format_version : {4U, kClusterFormatVersion, kClusterFormatVersion}) {
    for (const BodyFormat format : {BodyFormat::kLines, BodyFormat::kElasticsearchBulk, BodyFormat::kLokiJson})
      shard.insert_rows(ingest_events(draw_events(random, 80), format, format_version));
  }
  // One part for each event, so that no other row makes a column undecided.
  for (const std::string& event : draw_events(random, 60)) shard.insert_rows(ingest_events({event}));
  shard.insert_rows(
      ingest_events({R"({"log":" {\"msg\":\"a\",\"error\":\"b\",\"time\":null}","error":null,"time":1.8e9})",
                     R"({"log":"msg=a error=b service=c level=d","error":null,"ts":1.8e9})",
                     R"({"message":"{\"status\":1,\"service_name\":\"s\"}","status":2})"}));
  for (int round = 0; round < 2; ++round, shard.merge_all_parts()) {
    for (int iteration = 0; iteration < 400; ++iteration) {
      const std::string name = random.draw_element(
          {"error",     "status",  "user_id",      "padded",      "gr__e",      "größe", "msg",       "log",
           "event",     "time",    "ts",           "_t",          "name",       "level", "level_raw", "severity",
           "log_level", "service", "service_name", "ServiceName", "message_id", "_index"});
      const std::string parsers =
          random.draw_element({"| json", "| json", "| json", "| json | logfmt", "| logfmt | json", "| logfmt",
                               "| json | json", "| json status=`user.id`, error, time", ""});
      const std::string filter = random.draw_element(
          {"", "", "=``", "!=``", "=`null`", "=`a b`", "=`timeout`", "=`ERROR`", "=`shop`", "=~`.*1.*`", ">=500"});
      const std::string query =
          fmt::format("{{}} {} {}", parsers, filter.empty() ? "" : fmt::format("| {}{}", name, filter));
      const Dialect dialect = random.draw_element(kDialects);
      shard.label_rules = random.draw_bool(0.9) ? LabelRules::kCurrent : LabelRules::kPrevious;
      // Release 0.4.0 has two answers for these.
      if (name == "gr__e") shard.label_rules = LabelRules::kCurrent;
      const CountScan count{.query = query,
                            .time_range = {kFirstEventTimeNs - 59'999'999'999, kFirstEventTimeNs + 300'000'000'000},
                            .step = 1min,
                            .range = 1min,
                            .labels = {.names = {filter.empty() ? name : "detected_level"}},
                            .dialect = dialect};
      ASSERT_EQ(shard.run_scan(count), shard.compute_expected(count)) << query << " by " << name;
      if (iteration % 4 != 0) continue;
      const LogScan lines{.query = query,
                          .limit = 1000,
                          .format = dialect == Dialect::kLoki ? LineFormat::kLoki : LineFormat::kNative,
                          .dialect = dialect};
      ASSERT_EQ(shard.read_all_pages(lines), shard.compute_expected(lines)) << query;
    }
  }
}

std::optional<std::string> find_value(const std::string& event, const std::string& stages, const std::string& name,
                                      Dialect dialect, uint32_t format_version = kClusterFormatVersion) {
  return Pipeline(stages, dialect).find_value(ingest_events({event}, BodyFormat::kLines, format_version)[0], name);
}

TEST(EventLabelsTest, DocumentedNamesOfTheMessageYieldToWhatParsersFind) {
  for (const Dialect dialect : kDialects) {
    for (const uint32_t version : {4U, kClusterFormatVersion}) {
      const auto find_msg = [&](const std::string& event, const std::string& stages) {
        return find_value(event, stages + " | msg=~`.*`", "msg", dialect, version);
      };
      EXPECT_EQ(find_msg(R"({"event":"text","a":1})", "| json"), "text");
      EXPECT_EQ(find_msg(R"({"log":"msg=\"db down\"","a":1})", "| json | logfmt"), "db down");
      EXPECT_EQ(find_msg(R"({"log":"{\"b\":2}","a":1})", "| json"), "");
      EXPECT_EQ(find_msg(R"({"log":"{\"msg\":2}","a":1})", "| json | line_format `{{.log}}` | json"), "2");
      EXPECT_EQ(find_msg(R"({"message":" {\"b\":2}","a":1})", "| json msg=`b`"), "2");
    }
    EXPECT_EQ(find_value(R"({"log":"b=2","a":1})", "| json | logfmt | msg=~`.*`", "msg", dialect), "");
  }
}

TEST(EventLabelsTest, CustomNamesAndDeepObjectsAreRestored) {
  const std::string key(300, 'k');
  const std::string event =
      fmt::format(R"({{"méta":{{"at":"1800000000.50"}},"text":"t","{}":{{"a":{{"b":1}}}}}})", key);
  const TestRow row = ingest_events({event}, BodyFormat::kLines, kClusterFormatVersion,
                                    {.timestamp_field = "méta.at", .message_field = "text"})[0];
  EXPECT_EQ(row.message, "t");
  EXPECT_EQ(Pipeline("| json", Dialect::kNative).list_labels(row),
            (Labels{{"méta_at", "1800000000.50"}, {"text", "t"}, {key + "_a_b", "1"}}));
}

TEST(EventLabelsTest, MarkerIsNeverShownOrFound) {
  TestShard shard;
  shard.insert_rows(ingest_events({R"({"ts":"2027-01-15T00:00Z","msg":"text","tags":[1],"error":null})"}));
  EXPECT_THAT(shard.read_all_pages({.query = "{}", .limit = 9}),
              ElementsAre(testing::EndsWith(R"("message":"text","tags":[1],"error":null})")));
  EXPECT_THAT(shard.read_all_pages({.query = "{} | json", .limit = 9}),
              ElementsAre(HasSubstr(R"("tags":[1],"error":null)")));
  for (const char* query : {"{} |= any_field(`2027`)", "{} |~ any_field(`^$`)", "{M0=~`.+`}"})
    EXPECT_THAT(shard.read_all_pages({.query = query, .limit = 9}), ElementsAre()) << query;
  EXPECT_EQ(shard
                .run_scan(CountScan{.query = "{}",
                                    .time_range = {0, 2 * kFirstEventTimeNs},
                                    .labels = {.mode = LabelSelection::Mode::kLabelNames}})
                .size(),
            3);
}

TEST(EventLabelsTest, EventWithAnEmptyMessageHasItsFieldsAsItsLine) {
  for (const uint32_t version : {4U, kClusterFormatVersion}) {
    TestShard shard;
    shard.insert_rows(ingest_events({R"({"msg":"","path":"/item-7/"})", R"({"msg":""})"}, BodyFormat::kLines, version));
    const LogScan scan{.query = "{} |= `{\"path\":\"/item-7/\"}`", .limit = 9};
    EXPECT_EQ(shard.read_all_pages(scan).size(), 1);
    EXPECT_EQ(shard.read_all_pages({.query = "{} |~ `^$`", .limit = 9}).size(), 1);
    shard.label_rules = LabelRules::kPrevious;
    EXPECT_EQ(shard.read_all_pages(scan).size(), 0);
  }
}

TEST(EventLabelsTest, BlankLineOfAContainerStaysBlank) {
  for (const uint32_t version : {4U, kClusterFormatVersion}) {
    TestShard shard;
    shard.insert_rows(ingest_events({R"({"log":"\n","kubernetes":{"pod_name":"a"}})", R"({"log":"","stream":"stderr"})",
                                     R"({"message":"","source_type":"file"})", R"({"level":"INFO","message":""})"},
                                    BodyFormat::kLines, version));
    EXPECT_EQ(shard.read_all_pages({.query = "{} |~ `^$`", .limit = 9}).size(), 4);
  }
  TestShard shard;
  shard.insert_rows(ingest_events({R"({"log":"\n","tag":"a"})", R"({"msg":"","path":"/a","stream":"stdout"})"}));
  EXPECT_EQ(shard.read_all_pages({.query = "{} |~ `^$`", .limit = 9}).size(), 1);
  EXPECT_EQ(shard.read_all_pages({.query = "{} |= `/a`", .limit = 9}).size(), 1);
}

TEST(EventLabelsTest, ParserAfterLineFormatReplacesAMessageAlias) {
  for (const uint32_t version : {4U, kClusterFormatVersion}) {
    for (const std::string key : {"log", "message"}) {
      const std::vector<TestRow> rows =
          ingest_events({R"({"stream":"stderr",")" + key + R"(":"a=1 msg=boom"})"}, BodyFormat::kLines, version);
      for (const Dialect dialect : kDialects) {
        for (const char* parser : {"logfmt", "logfmt msg", "pattern `<_> msg=<msg>`"}) {
          Pipeline pipeline("| json | line_format `{{." + key + "}}` | " + parser + " | msg != ``", dialect);
          EXPECT_EQ(pipeline.find_value(rows.at(0), "msg"), "boom") << version << key << parser;
        }
      }
    }
  }
}

TEST(EventLabelsTest, ParsedLabelDoesNotReplaceTheRoutingLabel) {
  TestShard shard;
  const TestField app{std::string(kStreamLabelPrefix) + "app", "gateway"};
  shard.insert_rows({{1, "gateway", "", "service=cart service_name=cart", {app}},
                     {2, "gateway", "", "service=cart service_name=cart"}});
  for (const Dialect dialect : kDialects) {
    const std::string name(get_routing_label(dialect));
    for (const std::string& filter : {name + "=`gateway`", name + "_extracted=`cart`"}) {
      const LogScan scan{.query = "{} | logfmt | " + filter, .limit = 9, .dialect = dialect};
      EXPECT_EQ(shard.read_all_pages(scan).size(), 2) << filter;
      EXPECT_EQ(shard.compute_expected(scan).size(), 2) << filter;
    }
  }
}

TEST(EventLabelsTest, FieldOutranksAParsedLabelThatFoldsToItsName) {
  TestShard shard;
  shard.insert_rows({{1, "shop", "", "größe=large", {{"gr__e", "small"}}}});
  for (const char* query : {"{} | logfmt | gr__e=`small`", "{} | decolorize | logfmt | gr__e=`small`"})
    EXPECT_EQ(shard.read_all_pages({.query = query, .limit = 9}).size(), 1) << query;
}

TEST(EventLabelsTest, RollupsCountFieldsAfterJsonWhateverTheMarkers) {
  TestShard shard;
  for (int block = 0; block < 4; ++block) {
    std::vector<std::string> events;
    for (int index = 0; index < 2000; ++index) {
      const int service = index % 6;
      events.push_back(fmt::format(R"({{"{}":{}.{},"service":"s{}","msg":"m","error":{}}})",
                                   std::array{"ts", "time", "date", "Ts", "Time", "Date"}[service],
                                   (kFirstEventTimeNs / 1'000'000'000) + 1 + block, index, service,
                                   index % 100 == 99 ? "\"timeout\"" : "null"));
    }
    shard.insert_rows(ingest_events(events));
  }
  shard.merge_all_parts();
  const CountScan scan{.query = "{} | json | error != ``",
                       .time_range = {kFirstEventTimeNs + 1, kFirstEventTimeNs + 60'000'000'000},
                       .step = 1min,
                       .range = 1min,
                       .dialect = Dialect::kLoki};
  EXPECT_THAT(shard.run_scan(scan), ElementsAre(testing::Pair(testing::_, ElementsAre(80))));
  EXPECT_EQ(shard.decoded_row_count, 0);
}

TEST(EventLabelsTest, ParenthesesMayEncloseALogRange) {
  for (const char* range : {"({a=`b`} |= `x` [5m])", "((({a=`b`} |= `x`)[5m] offset 1m))", "({a=`b`}[5m] |= `x`)"}) {
    const auto query =
        std::get<logql::MetricExpression>(logql::parse_query(fmt::format("rate({})", range), Dialect::kLoki));
    EXPECT_EQ(query.range, 5min);
    EXPECT_EQ(logql::parse_log_query(query.log_query.text, Dialect::kLoki).stages.size(), 2);
  }
  EXPECT_THROW(logql::parse_query("rate(({a=`b`}[5m])[5m])", Dialect::kLoki), Failure);
}

}  // namespace
}  // namespace wintrail
