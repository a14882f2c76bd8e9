#include <gmock/gmock.h>

#include <numeric>

#include "part/service_key.h"
#include "query/patterns/pattern_changes.h"
#include "query/patterns/pattern_clustering.h"
#include "support/seeded_random.h"
#include "support/signature_checks.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

using testing::UnorderedElementsAre;

std::string get_signature(std::string_view line) {
  Signature signature;
  compute_signature(line, signature);
  return std::string(signature.get_text());
}

TEST(Signature, MasksWhatLooksVariable) {
  static constexpr std::pair<std::string_view, std::string_view> kCases[] = {
      {"", ""},
      {"Jan  5 10:00:01 db12 sshd[77]: closed", "<_> sshd[<_>]: closed"},
      {"GET /a/b?x=y&z=w from bob@example.com id deadbeef", "GET <_> from <_> id <_>"},
      {"IN (1, 2, 3) AND name = 'o''k' or it's", "IN (<_>) AND name = '<_>''<_>' or it's"},
      {R"(1.2.3.4 "GET /x HTTP/1.1" 200 "Mozilla/5.0 (X11; Linux) Safari")", R"(<_> "GET <_>" <_> "<_>")"},
      {R"(open "a b" failed, error: "no such file" user=bob)", R"(open "<_>" failed, error: "no such file" user=<_>)"},
      {R"({"ts":1,"level":"info","a":{"b":[1]},"msg":"sent 5 mails","to":"Ann Lee"})",
       R"(<_>,"level":"info",<_>,"msg":"sent <_> mails",<_>)"},
      {R"({"what":"sent 5 mails","to":"ann"})", R"({"what":"sent <_> mails","to":"<_>"})"},
      {R"({"log":"{\"id\":\"x\",\"msg\":\"hi there\"}\n","stream":"stdout"})",
       R"({"log":"<_>,\"msg\":\"hi there\"<_>",<_>)"},
      {R"(ts=5 level=warn msg="slow query" table=users result=OK)", R"(<_> level=warn msg="slow query" <_> result=OK)"},
      {"msg=done route=/a/{id}/b f=g(x) t=5", "msg=done <_>"},
      {"user=bob has left", "<_> has left"},
      {"type=com.aws.AmazonS3Exception at 5", "type=com.aws.AmazonS3Exception at <_>"},
      {"Traceback:\n  File \"a.py\"\nValueError: bad 5", "Traceback:<_>ValueError<_>"},
      {"java.io.IOException: closed\n\tat a.B", "java.io.IOException: closed<_>"},
      {"got <nil> and \x1b[31mred\x1b[0m", "got <_> and <_>red<_>"},
      {R"({"id":7,"msg":"\u7528\u6237123\u767B Gr\u00f6\u00dfe /home/Jos\u00e9/a \u12"})",
       R"(<_>,"msg":"\u7528\u6237<_>\u767B Gr\u00f6\u00dfe <_> \<_>"})"},
      {R"({"what":"\u0414\u0430 5 \u0434","to":"\u0410\u043d"})", R"({"what":"\u0414\u0430 <_> \u0434","to":"<_>"})"},
      {"用户123登录失败 \xff\xc3 größe", "用户<_>登录失败 <_> größe"}};
  for (const auto& [line, expected] : kCases) EXPECT_EQ(get_signature(line), expected);
}

std::string draw_text(SeededRandom& random, size_t piece_count, bool has_invalid_bytes) {
  static constexpr std::array<std::string_view, 65> kPieces = {" ",
                                                               "\\u",
                                                               "\\u00e9",
                                                               "\\u7528",
                                                               " ",
                                                               " ",
                                                               " ",
                                                               "   ",
                                                               "\"",
                                                               "\"",
                                                               "\\\"",
                                                               "\\",
                                                               "\\n",
                                                               "'",
                                                               "=",
                                                               "=",
                                                               ":",
                                                               ",",
                                                               "{",
                                                               "}",
                                                               "[",
                                                               "<",
                                                               ">",
                                                               "<_>",
                                                               "<*>",
                                                               "/",
                                                               "@",
                                                               "-",
                                                               ".",
                                                               "_",
                                                               "\n",
                                                               "\x1b[",
                                                               "m",
                                                               ";",
                                                               "|",
                                                               "msg",
                                                               "error",
                                                               "level",
                                                               "status",
                                                               "Error",
                                                               "Exception",
                                                               "a",
                                                               "user",
                                                               "dead",
                                                               "beef",
                                                               "Jan",
                                                               "é",
                                                               "失败",
                                                               "7",
                                                               "42",
                                                               "1234",
                                                               "123456789012",
                                                               "x86",
                                                               "4bf92f3577b34da6",
                                                               "aaaaaaaa-bbbb-cccc-dddd-eeeeeeeeeeee",
                                                               "{\"msg\":\"",
                                                               "\",\"",
                                                               "\":\"",
                                                               "\nio.S3Exception",
                                                               "\n\tat frame(File.java:12)",
                                                               "took",
                                                               "msg=\"",
                                                               "\xfe",
                                                               "\xfd",
                                                               "\xc3"};
  std::string text;
  while (piece_count-- > 0) text += kPieces[random.draw_index(kPieces.size() - (has_invalid_bytes ? 0 : 3))];
  return text;
}

TEST(Signature, IsThatOfTheTemplateAndDescribesTheLine) {
  SeededRandom random(1);
  for (int index = 0; index < 200'000; ++index) {
    const std::string line = draw_text(random, random.draw_index(index % 50 == 0 ? 400 : 16), index % 4 == 0);
    ASSERT_EQ(find_signature_violation(line), std::nullopt) << testing::PrintToString(line);
  }
}

TEST(Signature, IsShortForALineOfManyMegabytes) {
  for (const std::string_view piece : {"a", "a ", "\"", " 'a", "k=v ", "\\", "{", "é", "é1", "\n", "\"\\\""}) {
    std::string line;
    while (line.size() < (size_t{2} << 20)) line += piece;
    EXPECT_LT(get_signature(line).size(), 1000) << piece;
  }
}

std::vector<std::string> cluster_counts(const std::vector<SignatureCount>& counts) {
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  MemoryCharge charge(memory);
  const PatternSet set = cluster_signatures(counts, charge, kNeverCancelled);
  for (size_t index = 0; index < counts.size(); ++index) {
    for (size_t pattern = 0; pattern < set.patterns.size(); ++pattern)
      EXPECT_EQ(matches_pattern(set.patterns[pattern], counts[index].signature), set.pattern_indexes[index] == pattern);
  }
  return set.patterns;
}

TEST(PatternClustering, JoinsNamesButNotStatementsOrExceptions) {
  std::deque<std::string> texts = {"connection was refused", "connection was closed"};
  for (const std::string_view name : {"Ann", "Bob", "Cy", "Di", "Ed", "<_>"})
    texts.push_back(fmt::format("user {} signed in", name));
  for (const std::string_view name : {"A", "B", "C", "D", "E"})
    texts.push_back(fmt::format("job failed: {}Error", name));
  std::vector<SignatureCount> counts;
  counts.reserve(texts.size());
  for (const std::string& text : texts) counts.push_back({text, 100, 100});
  const auto expected = UnorderedElementsAre("connection was refused", "connection was closed", "user <*> signed in",
                                             "job failed: AError", "job failed: BError", "job failed: CError",
                                             "job failed: DError", "job failed: EError");
  EXPECT_THAT(cluster_counts(counts), expected);
  std::ranges::reverse(counts);
  EXPECT_THAT(cluster_counts(counts), expected);
  counts.push_back({"user root signed in", 500, 0});
  EXPECT_THAT(cluster_counts(counts), testing::Contains("user root signed in"));
}

constexpr int64_t kSpanNs = 600'000'000'000;

std::vector<TestRow> draw_rows(SeededRandom& random, std::span<const std::string> statements, size_t row_count) {
  std::vector<TestRow> rows(row_count);
  for (TestRow& row : rows) {
    row.timestamp_ns = static_cast<int64_t>(random.draw_index(kSpanNs)) - (random.draw_bool(0.02) ? kSpanNs / 2 : 0);
    row.service = make_service_key(random.draw_bool(0.2) ? "other" : "", random.draw_element({"api", "cart", "db"}));
    row.level = random.draw_element({"info", "error", ""});
    const std::string_view name = random.draw_element({"ann", "bob", "cy", "di", "ed", "fay", "u7", "日本"});
    const uint64_t number = random.draw_bits() >> random.draw_index(64);
    const std::string& statement = random.draw_element(statements);
    switch (random.draw_index(7)) {
      case 0:
        row.message =
            fmt::format(R"({{"id":"{:x}","msg":"{} paid {} in full","user":"{}"}})", number, name, number, name);
        break;
      case 1:
        row.message = fmt::format(R"(level=info msg="job done" user={} ms={})", name, number);
        break;
      case 2:
        row.message =
            fmt::format("{} {}{}", statement, name, random.draw_element({"", "\nio.Wide12Error", "\nE123Error"}));
        for (uint64_t frame = number % 3 * 20; frame > 0; --frame)
          row.message += fmt::format("\n\tat frame(File.java:{})", frame);
        row.message += random.draw_element({"", "\n", "\nValueError", "\nKeyError: 5"});
        break;
      case 3:
        row.fields = {{"event", std::string(name)}};
        break;
      case 4:
        row.message = random.draw_bool(0.1) ? "" : fmt::format("session of {} has ended after {} s", name, number);
        break;
      default:
        row.message = fmt::format("{}{}", statement, number);
    }
  }
  return rows;
}

std::vector<std::string> draw_statements(SeededRandom& random) {
  std::vector<std::string> statements(12);
  for (std::string& statement : statements)
    statement = draw_text(random, random.draw_skewed_duration(400ns).count() + 3, false);
  return statements;
}

// The expected results come from the stages on the inserted rows, and so from no template.
TEST(SignatureScan, IsTheSameOnInsertedMergedMaskedAndTieredParts) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const std::vector<std::string> statements = draw_statements(random);
    TestShard shard;
    const std::string filter = format_pattern_filter("session of <*> has ended after <_> s");
    const std::string negated_filter = '!' + filter.substr(1);
    for (int round = 0; round < 5; ++round) {
      for (int block = 0; block < 2; ++block) shard.insert_rows(draw_rows(random, statements, 400));
      if (round == 1) shard.merge_all_parts();
      if (round == 2) shard.delete_rows([](std::string_view message) { return message.size() % 3 == 0; });
      if (round == 3) shard.merge_all_parts();
      if (round == 4) shard.tier_parts({});
      const std::string tenant = random.draw_element({"", "other"});
      for (const std::string& query :
           {std::string("{} | signature"), std::string("{} | signature 3"), "{} " + negated_filter + " | signature",
            std::string(R"({} | json | signature "", "session of <*> has ended after <_> s")"), "{} " + filter}) {
        const CountScan scan{query, {-kSpanNs, kSpanNs - 1}, 1min, 1min, {.names = {"level", "signature"}}};
        EXPECT_EQ(shard.run_scan(scan, tenant), shard.compute_expected(scan, tenant)) << query;
      }
      const LogScan scan{.query = "{} " + filter, .limit = 30};
      EXPECT_EQ(shard.read_all_pages(scan, tenant), shard.compute_expected(scan, tenant));
    }
  }
}

TEST(SignatureScan, IsServedDuringAnUpgrade) {
  TestShard shard;
  shard.insert_rows({{1, "api", "", "text"}});
  shard.label_rules = logql::LabelRules::kPrevious;
  EXPECT_EQ(shard.run_scan(CountScan{"{} | signature", {0, 1}}).size(), 1);
}

TEST(SignatureScan, KeepsEscapesOnlyOnceEveryNodeDoes) {
  TestShard shard;
  shard.insert_rows({{.service = "api", .message = R"(a \u7528)"}});
  for (const auto& [rules, pattern] :
       {std::pair(logql::LabelRules::kPrevious, R"(a \<_>)"), {logql::LabelRules::kCurrent, R"(a \u7528)"}}) {
    shard.label_rules = rules;
    for (const std::string query : {"{} ", "{} | decolorize "})
      EXPECT_EQ(shard.read_all_pages(LogScan{.query = query + format_pattern_filter(pattern), .limit = 9}).size(), 1)
          << query;
  }
}

Task<Result<PatternCounts>> count_cluster_patterns(QueryGateway& gateway, PatternCountRequest request) {
  ScanSequence scans(gateway, {}, logql::Dialect::kNative);
  co_return co_await count_patterns(scans, std::move(request));
}

TEST(PatternCounts, PartitionTheLinesWhicheverReplicasAnswer) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(seed);
    const std::vector<std::string> statements = draw_statements(cluster.random);
    for (int block = 0; block < 6; ++block) cluster.insert_rows(draw_rows(cluster.random, statements, 300));
    const TimeRange range{-static_cast<int64_t>(cluster.random.draw_index(kSpanNs)), kSpanNs - 12'345'678'901};
    const StepGrid grid(range, 47s);
    const auto count_all = [&] {
      return *cluster.run_query(count_cluster_patterns(cluster.get_gateway(), {"{}", grid, 40}));
    };
    const auto count_lines = [&](const std::string& filter) {
      const auto result = cluster.run_query(cluster.get_gateway().count_labels({"{}" + filter, range}, {}));
      return result->counts.empty() ? 0 : result->counts[0].line_count;
    };
    const PatternCounts counts = count_all();
    std::map<uint32_t, uint64_t> totals;
    std::vector<uint64_t> step_totals(grid.get_step_count());
    for (const PatternSeries& series : counts.series) {
      totals[series.pattern_index] += std::reduce(series.counts.begin(), series.counts.end());
      std::ranges::transform(step_totals, series.counts, step_totals.begin(), std::plus());
    }
    std::vector<uint64_t> expected_step_totals(grid.get_step_count());
    for (const TestRow& row : cluster.get_rows()) {
      if (get_key_tenant(row.service).empty() && range.contains(row.timestamp_ns, row.timestamp_ns))
        ++expected_step_totals[(row.timestamp_ns - (grid.get_first_multiple() * Duration(47s).count())) /
                               Duration(47s).count()];
    }
    EXPECT_EQ(step_totals, expected_step_totals);
    ASSERT_EQ(counts.patterns.size(), 40);
    for (uint32_t index = 0; index < counts.patterns.size(); ++index)
      EXPECT_EQ(count_lines(format_pattern_filter(counts.patterns[index])), totals[index]) << counts.patterns[index];

    cluster.merge_random_parts();
    cluster.freeze_node(0);
    const PatternCounts later = count_all();
    EXPECT_EQ(later.patterns, counts.patterns);
    EXPECT_TRUE(std::ranges::equal(later.series, counts.series, {}, &PatternSeries::counts, &PatternSeries::counts));
  }
}

// Each series has independent lines, which arrive in bursts of `burst_size`.
PatternCounts draw_steady_counts(SeededRandom& random, const StepGrid& grid, uint64_t burst_size) {
  PatternCounts counts;
  for (uint32_t index = 0; index < 200; ++index) {
    PatternSeries& series = counts.series.emplace_back(index, index % 10 == 0 ? "error" : "info", "api");
    const double probability = burst_size > 1 ? 0.02 : 0.3 / (index + 1);
    for (uint32_t step = 0; step < grid.get_step_count(); ++step) {
      series.counts.push_back(0);
      series.baseline_counts.push_back(0);
      for (int trial = 0; trial < 100; ++trial) {
        series.counts.back() += random.draw_bool(probability) ? burst_size : 0;
        series.baseline_counts.back() += random.draw_bool(probability) ? burst_size : 0;
      }
    }
  }
  return counts;
}

const StepGrid kGrid({0, Duration(15min).count() - 1}, 30s);

TEST(PatternChanges, AreRareOnSteadyAndOnBurstyTraffic) {
  for (const uint64_t burst_size : {1, 50}) {
    SeededRandom random(1);
    size_t change_count = 0;
    for (int run = 0; run < 20; ++run)
      change_count += find_pattern_changes(draw_steady_counts(random, kGrid, burst_size), kGrid).size();
    EXPECT_LE(change_count, 4) << burst_size;
  }
}

TEST(PatternChanges, AreOneIfAllPatternsOfAServiceRiseOrStop) {
  for (const auto& [factor, kind] : {std::pair(4, PatternChange::Kind::kGrown), {0, PatternChange::Kind::kStopped}}) {
    SeededRandom random(2);
    PatternCounts counts = draw_steady_counts(random, kGrid, 1);
    for (int repetition = 0; repetition <= factor; ++repetition) {
      const PatternCounts added = draw_steady_counts(random, kGrid, 1);
      for (size_t index = 0; index < counts.series.size(); ++index) {
        for (size_t step = 20; step < kGrid.get_step_count(); ++step) {
          uint64_t& count = counts.series[index].counts[step];
          count = repetition == 0 ? 0 : count + added.series[index].counts[step];
        }
      }
    }
    const std::vector<PatternChange> changes = find_pattern_changes(counts, kGrid);
    ASSERT_EQ(changes.size(), 1);
    EXPECT_EQ(
        std::tuple(changes[0].kind, changes[0].series.pattern_index, changes[0].series.service, changes[0].first_step),
        std::tuple(kind, PatternSeries::kAllLines, "api", 20));
  }
}

TEST(PatternChanges, HaveNoEndWhileTheGrowthContinues) {
  SeededRandom random(4);
  for (int run = 0; run < 1000; ++run) {
    PatternCounts counts;
    PatternSeries& series = counts.series.emplace_back(0, "error", "api");
    const uint64_t first_step = 5 + random.draw_index(20);
    const auto draw_count = [&](double mean) {
      uint64_t count = 0;
      for (int trial = 0; trial < 50; ++trial) count += random.draw_bool(mean / 50) ? 1 : 0;
      return count;
    };
    for (uint32_t step = 0; step < kGrid.get_step_count(); ++step) {
      series.baseline_counts.push_back(draw_count(0.7));
      series.counts.push_back(draw_count(step < first_step ? 0.7 : 4));
    }
    for (const PatternChange& change : find_pattern_changes(counts, kGrid))
      ASSERT_EQ(change.end_step, kGrid.get_step_count()) << testing::PrintToString(series.counts);
  }
}

TEST(PatternChanges, RankAFewNewErrorsAboveFrequentSymptomsAndFindABurstThatHasEnded) {
  SeededRandom random(3);
  PatternCounts counts = draw_steady_counts(random, kGrid, 1);
  counts.series.resize(40);
  for (size_t step = 20; step < kGrid.get_step_count(); ++step)
    counts.series[0].counts[step] *= step == 24 ? 100'000 : 10;
  counts.series[1].counts[7] *= 10;
  PatternSeries& errors =
      counts.series.emplace_back(200, "error", "api", std::vector<uint64_t>(30), std::vector<uint64_t>(30));
  errors.counts[20] = 12;
  std::vector<std::tuple<uint32_t, uint32_t, uint32_t>> found;
  for (const PatternChange& change : find_pattern_changes(counts, kGrid))
    found.emplace_back(change.series.pattern_index, change.first_step, change.end_step);
  EXPECT_EQ(found, (decltype(found){{200, 20, 30}, {0, 20, 30}, {1, 7, 8}}));
  errors.counts[20] = 4;
  const std::vector<PatternChange> changes = find_pattern_changes(counts, kGrid);
  ASSERT_EQ(changes.size(), 3);
  EXPECT_EQ(changes[0].series.pattern_index, 0);
}

}  // namespace
}  // namespace wintrail
