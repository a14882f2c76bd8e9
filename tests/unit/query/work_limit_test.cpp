// Short queries that would take minutes or gigabytes on one line are refused, and ordinary ones on huge lines are not.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include <ctime>

#include "part/file/index_page.h"
#include "query/logql/parser.h"
#include "query/pipeline/regex_limits.h"
#include "query/pipeline/scan_plan.h"
#include "query/shard/granule_charge.h"
#include "query/work_guard.h"
#include "support/known_bug.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (; count > 0; --count) result.append(text);
  return result;
}

// Joins `format` for each index below `count`.
std::string join_numbered(std::string_view format, size_t count, std::string_view separator) {
  std::vector<std::string> texts(count);
  for (size_t index = 0; index < count; ++index) texts[index] = fmt::format(fmt::runtime(format), index);
  return fmt::to_string(fmt::join(texts, separator));
}

std::string draw_letters(size_t size) {
  SeededRandom random(1);
  std::string text(size, 'a');
  for (char& letter : text) letter = random.draw_element({'a', 'b'});
  return text;
}

// Returns the message of kLimitExceeded, or the number of lines.
std::string run_stages(const std::string& stages, TestRow row, const QueryOptions& options = {}) {
  TestShard shard(options);
  shard.insert_rows({std::move(row)});
  const Result<LogScanResult> result =
      capture_failure([&] { return shard.run_scan(LogScan{.query = "{} " + stages, .limit = 10}); });
  if (result) return fmt::format("{} lines", result->lines.size());
  EXPECT_EQ(result.get_error().code, ErrorCode::kLimitExceeded) << result.get_error().message;
  return result.get_error().message;
}

std::string run_stages(const std::string& stages, std::string message = "hello", const QueryOptions& options = {}) {
  return run_stages(stages, TestRow{1, "a", "", std::move(message)}, options);
}

std::string run_template(const std::string& text) { return run_stages("| line_format `" + text + "`"); }

TEST(RegexLimitTest, CaptureGroupsAreBounded) {
  const std::string groups = repeat_text("(a?)", 3000) + "(?P<last>a)";
  EXPECT_THAT(run_stages("| regexp `" + groups + "`", repeat_text("a", 20)), HasSubstr("capture groups"));
  EXPECT_THAT(run_template(R"({{regexReplaceAll ")" + groups + R"(" "aaaaaaaaaaaaaaaaaaaa" "$1"}})"),
              HasSubstr("capture groups"));
  // A filter needs no captures.
  EXPECT_EQ(run_stages("|~ `" + groups + "`", repeat_text("a", 20)), "1 lines");
  EXPECT_EQ(run_stages("| regexp `" + join_numbered(R"((?P<f{}>\S+))", 200, " ") + "`", repeat_text("word ", 200)),
            "1 lines");
}

TEST(RegexLimitTest, AnExpressionIsBoundedBeforeItIsCompiled) {
  EXPECT_THAT(run_stages("|~ `" + repeat_text("a{1,1000}b", 6000) + "`"), HasSubstr("repetitions and Unicode classes"));
  EXPECT_THAT(run_stages("|~ `" + repeat_text(R"(\pL)", 20'000) + "`"), HasSubstr("repetitions and Unicode classes"));
  EXPECT_THAT(run_template(R"x({{count (repeat 100000 "(?:)") "a"}})x"), HasSubstr("the limit is 65536"));
}

TEST(RegexLimitTest, AMatchThatCannotBeInterruptedIsRefused) {
  const std::string text = draw_letters(4'000'000);
  const std::string expression = "[ab]*a[ab]{900}[cd]";
  EXPECT_THAT(run_stages("|~ `" + expression + "`", text), HasSubstr("too complex for a text of"));
  EXPECT_THAT(run_stages("| value=~`" + expression + "`", TestRow{1, "a", "", "m", {{"value", text}}}),
              HasSubstr("too complex for a text of"));
  EXPECT_THAT(run_stages("| regexp `(?P<all>(?:.*a){200}.*)`", text), HasSubstr("too complex for a text of"));
}

TEST(RegexLimitTest, ALargeExpressionSearchesAHugeLine) {
  const std::string text = repeat_text("some words ", 400'000) + "user=José";
  EXPECT_EQ(run_stages(R"(|~ `\pL+=\pL+` | regexp `user=(?P<user>\pL+)` | user="José")", text), "1 lines");
}

TEST(RegexLimitTest, OrdinaryExpressionsWithLargeProgramsMatchLongLines) {
  SeededRandom random(1);
  std::string text = "panic: ";
  while (text.size() < 200'000) text += random.draw_element({"error ", "retry ", "user ", "at Foo.bar(Foo.java:12) "});
  text += "error timeout for ann@example.com";
  for (const char* stages : {R"(|~ `[\pL\d._-]{1,64}@\pL+\.com`)", "|~ `error.{0,200}timeout`",
                             R"(| regexp `^(?P<kind>\pL{1,20}): (?P<text>.*)` | kind="panic")"}) {
    EXPECT_EQ(run_stages(stages, text), "1 lines") << stages;
  }
}

TEST(RegexLimitTest, ASlowFilterIsDecidedOnTheColumnOfManyShortValues) {
  SeededRandom random(1);
  const auto draw_id = [&] { return fmt::format("{:016x}", random.draw_bits()); };
  std::vector<std::string> ids(2500);
  std::ranges::generate(ids, draw_id);
  std::vector<TestRow> rows(5000);
  for (TestRow& row : rows) {
    row = {1, "a", "", "m", {{"url", "/"}}};
    for (int index = 0; index < 8; ++index) row.fields[0].value += draw_id();
  }
  rows.back().fields[0].value += ids[0];
  TestShard shard;
  shard.insert_rows(std::move(rows));
  const std::string query = fmt::format("{{}} | url=~`.*({}).*`", fmt::join(ids, "|"));
  EXPECT_EQ(shard.run_scan(LogScan{.query = query, .limit = 9}).lines.size(), 1);
  // This estimate does not depend on the machine. Reading the rows instead would cost several times as much.
  EXPECT_LT(shard.max_slice_cost.count(), 600'000);
}

TEST(RegexLimitTest, CompilationIsBounded) {
  EXPECT_THAT(run_stages(join_numbered(R"(!~ `{}\pL{{50}}`)", 60, " ")), HasSubstr("instructions"));
}

TEST(RegexLimitTest, ManyLargeExpressionsAreCharged) {
  const QueryOptions options{.max_query_memory_bytes = 32 << 20};
  EXPECT_THAT(run_stages(join_numbered(R"(!~ `{}\pL{{9}}`)", 60, " "), "hello", options), HasSubstr("memory limit"));
  EXPECT_EQ(run_stages(join_numbered(R"(!~ `{}\d+`)", 60, " "), "hello", options), "1 lines");
}

TEST(TemplateLimitTest, TextSearchesAreLinear) {
  for (const char* text : {R"({{trimAll (print (repeat 500000 "b") "a") (repeat 500000 "a") | count "a"}})",
                           R"({{contains (print (repeat 1000000 "a") "b") (repeat 3000000 "a")}})",
                           R"({{replace (print (repeat 1000000 "a") "b") "" (repeat 3000000 "a") | len}})"}) {
    EXPECT_EQ(run_template(text), "1 lines") << text;
  }
  const std::string literal = repeat_text("a", 60'000) + "b";
  EXPECT_EQ(run_stages("|> `<_>" + literal + "<_>`", repeat_text("a", 20'000'000)), "0 lines");
}

TEST(TemplateLimitTest, QuadraticFunctionsStop) {
  for (
      const char* text :
      {R"({{count "a*b|a" (repeat 2000000 "a")}})",
       R"({{regexReplaceAll "a" (repeat 1000000 "a") (repeat 1000000 "$9")}})",
       R"({{printf (repeat 500000 "%.0[1]s") (repeat 2000000 "a")}})",
       R"({{$list := fromJson (print "[" (repeat 90000 "1,") "1]")}}{{range 20000}}{{if eq $list $list}}{{end}}{{end}})",
       R"({{range $index := 10000}}{{if count (print "\\pL{50}" $index) ""}}{{end}}{{end}})"}) {
    EXPECT_THAT(run_template(text), HasSubstr("of CPU time")) << text;
  }
}

TEST(TemplateLimitTest, ValuesAreCharged) {
  const QueryOptions options{.max_query_memory_bytes = 32 << 20};
  const std::string lists =
      R"({{$text := print "[" (repeat 50000 "1,") "1]"}})" + join_numbered("{{{{$list{} := fromJson $text}}}}", 30, "");
  EXPECT_THAT(run_stages("| line_format `" + lists + "`", "hello", options), HasSubstr("memory limit"));
  const std::string copies = "| line_format `" + join_numbered("{{{{$line{} := __line__}}}}", 30, "") + "`";
  EXPECT_THAT(run_stages(copies, repeat_text("a", 2'000'000), options), HasSubstr("memory limit"));
}

TEST(StageLimitTest, LabelsThatRepeatOneValueAreCharged) {
  const QueryOptions options{.max_query_memory_bytes = 32 << 20};
  EXPECT_THAT(run_stages("| json " + join_numbered("a{}=`a`", 50, ","),
                         R"({"a":")" + repeat_text("x", 1'000'000) + "\"}", options),
              HasSubstr("memory limit"));
}

TEST(StageLimitTest, LabelsThatRepeatOneValueExceedTheDefaultMemoryLimit) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "under ThreadSanitizer, filling the default limit takes longer than a line's CPU limit";
#endif
  EXPECT_THAT(
      run_stages("| json " + join_numbered("a{}=`a`", 400, ","), R"({"a":")" + repeat_text("x", 1'000'000) + "\"}"),
      HasSubstr("memory limit"));
}

TEST(StageLimitTest, AParserStopsOnALineOfRepeatedKeys) {
  const std::string pairs = join_numbered("k{:04}=1", 9000, " ") + repeat_text(" k0000=1", 400'000);
  EXPECT_THAT(run_stages("| logfmt", pairs), HasSubstr("of CPU time"));
}

TEST(StageLimitTest, AChainOfNameConflictsIsResolvedOnce) {
  TestRow row{1, "a", "", "m"};
  for (size_t index = 0; index < 300; ++index) {
    row.fields.push_back({std::string(kStreamLabelPrefix) + "a" + repeat_text("_extracted", index), "v"});
  }
  row.fields.insert(row.fields.end(), 20'000, {"a", "v"});
  EXPECT_EQ(run_stages("| keep none", std::move(row)), "1 lines");
}

TEST(StageLimitTest, DecolorizeRemovesHyperlinksInLinearTime) {
  const std::string link = "\x1b]8;;http://a\x1b\\\x1b[1mlink\x1b]8;;\x1b\\ ";
  ASSERT_EQ(run_stages("| decolorize |~ `^link end\\a$`", link + "end\a"), "1 lines");
  EXPECT_EQ(run_stages("| decolorize |~ `^(link )+$`", repeat_text(link, 10'000)), "1 lines");
}

TEST(StageLimitTest, EmptyAliasFieldsAreRenderedInLinearTime) {
  const auto measure_cpu_time = [](const std::string& value) {
    TestRow row{1, "a", "", "m", std::vector<TestField>(100'000, {"detected_level", value})};
    const std::clock_t start_time = std::clock();
    EXPECT_EQ(run_stages("", std::move(row)), "1 lines");
    return std::clock() - start_time;
  };
  EXPECT_LT(measure_cpu_time(""), CLOCKS_PER_SEC + (20 * measure_cpu_time("x")));
}

TEST(StageLimitTest, ATailKeepsALineThatIsPastALimit) {
  TestShard shard({.max_query_memory_bytes = 8 << 20});
  shard.insert_rows({{1, "a", "", repeat_text("a", 300'000)}, {2, "a", "", repeat_text("b", 2'000'000)}});
  LogScan scan{.query = R"({} | label_format n=`{{count "a*b|a" __line__}}` | logfmt | line_format `done`)",
               .limit = 9};
  scan.keeps_oversized_lines = true;
  EXPECT_THAT(shard.read_all_pages(scan), testing::ElementsAre(HasSubstr("__error__"), HasSubstr("__error__")));
}

TEST(StageLimitTest, ATailKeepsALineThatIsTooLongForAFilter) {
  TestShard shard;
  const std::string text = draw_letters(1'300'000);
  shard.insert_rows({{1, "a", "", text, {{"value", text}}}, {2, "a", "", "ab", {{"value", "ab"}}}});
  for (const char* filter : {"|~", "| value=~"}) {
    LogScan scan{.query = fmt::format("{{}} {} `[ab]*a[ab]{{900}}[cd]`", filter), .limit = 9};
    scan.keeps_oversized_lines = true;
    EXPECT_THAT(shard.read_all_pages(scan), testing::ElementsAre(HasSubstr("LimitExceededErr"))) << filter;
  }
}

TEST(StageLimitTest, NoFilterOfATailDiscardsALineAfterASkippedStage) {
  TestShard shard;
  shard.insert_rows({{1, "a", "", "hello"}});
  LogScan scan{.query = R"({} | label_format n=`{{repeat 9000000 "a"}}` | n!="" | pattern `<all>` | all="hello")",
               .limit = 9};
  scan.keeps_oversized_lines = true;
  EXPECT_THAT(shard.read_all_pages(scan), testing::ElementsAre(HasSubstr("LimitExceededErr")));
}

TEST(StageLimitTest, ZoneNamesOfALayoutDoNotRescanTheText) {
  const std::clock_t start_cpu_time = std::clock();
  EXPECT_EQ(run_stages(R"(| line_format `{{toDate (repeat 12000 "MST") __line__}}`)", repeat_text("GMT", 1'000'000)),
            "1 lines");
  EXPECT_LT(std::clock() - start_cpu_time, 5 * CLOCKS_PER_SEC);
}

TEST(WorkGuardTest, ACancelledQueryStopsWithinALine) {
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  const CancellationFlag is_cancelled = true;
  const WorkGuard guard(memory, is_cancelled);
  const ScanPlan plan =
      make_scan_plan(logql::parse_log_query(R"({} | line_format `{{count "a*b|a" (repeat 2000000 "a")}}`)"));
  LogLine line;
  line.load_row({1, "a", "", "hello"});
  EXPECT_EQ(capture_failure([&] { plan.run_all_stages(line); }).get_error().code, ErrorCode::kCancelled);
}

TEST(WorkGuardTest, ACancelledQueryStopsWithinAMatch) {
  const RE2 regex("(.*a.{60})");
  const std::string text(1 << 20, 'a');
  CancellationFlag is_cancelled = false;
  const std::clock_t start_cpu_time = std::clock();
  std::future<bool> match = std::async(std::launch::async, [&] {
    QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
    const WorkGuard guard(memory, is_cancelled);
    std::array<re2::StringPiece, 2> groups;
    const Result<bool> result = capture_failure([&] { return match_regex(regex, text, RE2::UNANCHORED, groups); });
    return !result;
  });
  // By then the match has started, however the threads are scheduled.
  while (std::clock() - start_cpu_time < CLOCKS_PER_SEC / 10 && match.wait_for(10ms) == std::future_status::timeout) {
  }
  is_cancelled = true;
  const bool is_interrupted = match.get();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_interrupted), "is_interrupted");
}

TEST(WorkGuardTest, ManyMatchesInALongLineReadTheCpuTimeOnceAMillisecond) {
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  const WorkGuard guard(memory, kNeverCancelled);
  const RE2 regex("a");
  const std::string text(1 << 20, 'a');
  WorkGuard::add_input_bytes(100 * text.size());
  const auto start_time = std::chrono::steady_clock::now();
  for (size_t offset = 0; offset < 20'000; ++offset) ASSERT_TRUE(match_regex(regex, text, RE2::UNANCHORED, {}, offset));
  EXPECT_GE(guard.get_clock_read_count(), 1);
  EXPECT_LE(guard.get_clock_read_count(), 1 + ((std::chrono::steady_clock::now() - start_time) / 1ms));
}

TEST(RegexLimitTest, AnExpressionIsAnalyzedOnceForAllMatchesInALongLine) {
  // The class makes the program large, so that each match needs an estimate. The flags make only the estimate slow:
  // 5,000 of those exceed the line's CPU time.
  const std::string expression = "7" + repeat_text("(?s)", 10'000) + R"(\pL?)";
  const std::string stages = fmt::format(R"(| line_format `{{{{count {:?} __line__}}}}` |= "5000")", expression);
  EXPECT_EQ(run_stages(stages, {1, "a", "", repeat_text("7 ", 5000) + std::string(4 << 20, ' ')}), "1 lines");
}

TEST(RegexLimitTest, NoMatchStartsThatMayOutlastTheTimeLimit) {
  // The worst case of this match takes about 4 s. A simulated time limit does not pass while it runs.
  const auto run_query = [](Duration timeout, Duration earlier_time, bool is_metric) {
    TestCluster cluster(1, {.timeout = timeout});
    const std::string text = repeat_text("b", 1 << 20) + repeat_text("a", 121);
    cluster.insert_rows({{1, "a", "", "m", {{"value", text}}}, {1, "a", "", text}});
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      TestNode& node = cluster.get_node(index);
      node.refusal = ErrorCode::kReplicaStarting;
      cluster.clock.schedule_timer(cluster.clock.get_time() + earlier_time, [&node] { node.refusal.reset(); });
    }
    const auto describe_result = [](const auto& result) { return result ? "answered" : result.get_error().message; };
    QueryGateway& gateway = cluster.get_gateway();
    const MetricRequest metric{"label_replace(sum by (value) (rate({}[1s])), `a`, `$1`, `value`, `(.*a.{120})`)", 1, 1};
    const LogScan scan{.query = "{} | regexp `(?P<all>.*a.{120})`", .limit = 9};
    return is_metric ? describe_result(cluster.run_query(gateway.query_metric(metric, {})))
                     : describe_result(cluster.run_query(gateway.query_logs(scan, {})));
  };
  for (const bool is_metric : {false, true}) {
    EXPECT_THAT(run_query(1s, 0s, is_metric), HasSubstr("too complex for a text of"));
    EXPECT_THAT(run_query(5s, 3s, is_metric), HasSubstr("time limit"));
    EXPECT_EQ(run_query(5s, 0s, is_metric), "answered");
  }
}

TEST(RegexLimitTest, NoMatchOfATailDependsOnMostOfItsTimeLimit) {
  // The worst case of this match takes about 4 s, and an earlier line may have taken 3 s.
  TestCluster cluster(1, {.timeout = 5s});
  TailRequest request{.query = "{} | regexp `(?P<all>.*a.{120})`", .wait = 0s};
  request.cursor = cluster.run_query(cluster.get_gateway().tail_logs(request))->cursor;
  request.cursor->max_block_count = request.cursor->max_row_count = 1;
  cluster.insert_rows({{1, "a", "", repeat_text("b", 1 << 20) + repeat_text("a", 121)}});
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    TestNode& node = cluster.get_node(index);
    node.refusal = ErrorCode::kReplicaStarting;
    cluster.clock.schedule_timer(cluster.clock.get_time() + 3s, [&node] { node.refusal.reset(); });
  }
  const Result<TailResult> result = cluster.run_query(cluster.get_gateway().tail_logs(request));
  ASSERT_TRUE(result) << result.get_error().message;
  ASSERT_EQ(result->lines.size(), 1);
  EXPECT_TRUE(result->lines[0].text.get_view().find("LimitExceededErr") != std::string_view::npos);
}

TEST(StageLimitTest, JsonParsesALargeEventWithoutAMessage) {
  TestRow wide{1, "a"};
  for (int index = 0; index < 100'000; ++index) wide.fields.push_back({fmt::format("key{}", index), "1"});
  EXPECT_EQ(run_stages("| json | __error__=``", wide), "1 lines");
  EXPECT_EQ(run_stages("| json | __error__=``", {1, "a", "", "", {{"dump", std::string(5 << 20, 'x') + '\n'}}}),
            "1 lines");
}

TEST(StageLimitTest, DecodedDistributionsAreCharged) {
  TestShard shard({.max_query_memory_bytes = 4 << 20});
  std::vector<TestRow> rows(400'000);
  for (size_t index = 0; index < rows.size(); ++index) rows[index] = {1, "a", "", "m", {{"n", std::to_string(index)}}};
  shard.insert_rows(std::move(rows));
  // Each value takes one byte until the distributions are merged, and 16 then.
  const CountScan scan{.query = "{} | unwrap n", .time_range = {1, 1}, .accumulation = Accumulation::kDistribution};
  const auto cells = capture_failure([&] { return shard.run_scan(scan); });
  EXPECT_THAT(cells ? "" : cells.get_error().message, HasSubstr("memory limit"));
}

TEST(GranuleLimitTest, ALongLineWaitsForTheBudgetButIsReadableBeyondIt) {
  TestShard shard({.max_query_memory_bytes = 4 << 20, .max_total_memory_bytes = 8 << 20});
  for (int64_t time_ns = 0; time_ns < 2; ++time_ns)
    shard.insert_rows({{time_ns, "a", "", repeat_text("word ", 1'500'000)}});
  GranuleBudget& budget = shard.get_caches().large_granules;
  budget.acquire_bytes(1);
  std::future<LogScanResult> result =
      std::async(std::launch::async, [&] { return shard.run_scan(LogScan{.query = "{} |= `absent`", .limit = 9}); });
  EXPECT_EQ(result.wait_for(500ms), std::future_status::timeout);
  budget.release_bytes(1);
  EXPECT_TRUE(result.get().lines.empty());
}

TEST(GranuleLimitTest, DecodingALongLineCountsAgainstTheMemoryOfAllQueries) {
  const QueryOptions options{.max_total_memory_bytes = 64 << 20};
  MemoryFileSystem file_system;
  const auto total = std::make_shared<std::atomic<uint64_t>>(0);
  ScanContext context{.caches = std::make_shared<ScanCaches>(options, file_system), .memory = {options, total}};
  GranuleLocation location;
  location.weight = 8 << 20;
  Granule granule;
  granule.location = &location;
  GranuleReader reader;
  const auto read_total_during_decode = [&] {
    const GranuleCharge charge(context, granule, reader);
    return total->load();
  };
  EXPECT_EQ(read_total_during_decode(), 12 << 20);
  // Beyond its guaranteed memory, a query is refused.
  context.memory.add_bytes(1 << 20);
  *total += 59 << 20;
  const Result<uint64_t> result = capture_failure(read_total_during_decode);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kOverloaded);
  *total -= 59 << 20;
  EXPECT_EQ(read_total_during_decode(), 13 << 20);
  EXPECT_EQ(*total, 1 << 20);
}

TEST(GranuleLimitTest, AScanBeyondItsGuaranteedMemoryIsRefusedAtALongLine) {
  constexpr uint64_t kTotalBytes = 64 << 20;
  TestShard shard({.max_total_memory_bytes = kTotalBytes});
  // The expressions after the eighth are charged.
  const LogScan scan{.query = "{}" + join_numbered(" !~ `absent.+{}`", 12, "") + " |= `match`", .limit = 9};
  *shard.memory_total = kTotalBytes - (9 << 20);
  shard.insert_rows({{2, "a", "", "match"}});
  EXPECT_EQ(shard.run_scan(scan).lines.size(), 1);
  shard.insert_rows({{1, "a", "", repeat_text("word ", 1'500'000)}});
  const Result<LogScanResult> result = capture_failure([&] { return shard.run_scan(scan); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kOverloaded);
}

TEST(GranuleLimitTest, ASmallQueryPassesALongLineWhileOthersHoldAllMemory) {
  constexpr uint64_t kTotalBytes = 64 << 20;
  TestShard shard({.max_total_memory_bytes = kTotalBytes});
  shard.insert_rows({{1, "a", "", repeat_text("word ", 1'500'000)}});
  shard.insert_rows({{2, "a", "", "match"}});
  *shard.memory_total = kTotalBytes;
  EXPECT_EQ(shard.run_scan(LogScan{.query = "{} |= `match`", .limit = 9}).lines.size(), 1);
  EXPECT_EQ(*shard.memory_total, kTotalBytes);
}

TEST(CursorLimitTest, PassedTiedLinesDoNotCountAgainstTheQuerysMemory) {
  TestShard shard({.max_query_memory_bytes = 1 << 20});
  shard.insert_rows(std::vector<TestRow>(50'000, {1, "a", "", "m"}));
  // A deletion makes the row number useless.
  const LineKey cursor{1, ShardId(0), BlockNumber(1), "a", /*ordinal=*/49'998, /*row_number=*/0};
  EXPECT_EQ(shard.run_scan(LogScan{.query = "{}", .limit = 9, .after = cursor}).lines.size(), 2);
}

TEST(EvaluationLimitTest, ReplacedLabelsAreCharged) {
  TestCluster cluster(1, {.max_query_memory_bytes = 32 << 20});
  const auto run_query = [&](size_t copy_count) {
    std::string query = "label_replace(vector(1), `a`, `" + repeat_text("x", 1000) + "`, `a`, ``)";
    query = "label_replace(" + query + ", `a`, `" + repeat_text("$1", 1000) + "`, `a`, `(.*)`)";
    for (size_t index = 0; index < copy_count; ++index) {
      query = fmt::format("label_replace({}, `b{}`, `$1`, `a`, `(.*)`)", query, index);
    }
    const Result<MetricResult> result =
        cluster.run_query(cluster.get_gateway().query_metric({"sum(" + query + ")", 0, 0, 1s}, {}));
    return result ? "" : result.get_error().message;
  };
  EXPECT_EQ(run_query(1), "");
  EXPECT_THAT(run_query(20), HasSubstr("memory limit"));
}

}  // namespace
}  // namespace wintrail
