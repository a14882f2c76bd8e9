// Queries whose shards gain aliases, or lose parts, before or while they are read.

#include <gtest/gtest.h>

#include "part/service_alias.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

const ShardId kAliasShard(0);
const ShardId kStoredShard(3);

class ChangingShardsTest : public testing::Test {
 protected:
  ChangingShardsTest() {
    cluster.change_routing(
        {.spreads = {{compute_checksum("alias"), kAliasShard, 1}, {compute_checksum("stored"), kStoredShard, 1}}});
    // A gateway asks the former shards of a service once.
    (void)query_logs(scan);
  }

  static TestRow make_alias_row(std::string_view alias, std::string_view service, std::string routing_key) {
    return {.timestamp_ns = kAliasTimestampNs,
            .service = make_alias_key("", alias, service),
            .routing_key = std::move(routing_key)};
  }

  void insert_aliased_line(int64_t timestamp_ns) {
    cluster.insert_rows({{timestamp_ns, "stored", "", "aliased", {{"service_name", "alias"}}},
                         make_alias_row("alias", "stored", "stored")});
  }

  // Adds one block of 100 lines, which take several pages.
  void insert_lines(int64_t first_timestamp_ns) {
    std::vector<TestRow> rows;
    rows.reserve(100);
    for (int index = 0; index < 100; ++index)
      rows.push_back({first_timestamp_ns + index, "alias", "", std::string(500, 'x')});
    cluster.insert_rows(std::move(rows));
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      VisiblePart& visible = cluster.get_node(index).snapshots[kAliasShard.value].parts.back();
      visible.running_max_timestamp_ns = visible.part.summary.max_timestamp_ns;
    }
  }

  void expire_first_part() {
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      Snapshot& snapshot = cluster.get_node(index).snapshots[kAliasShard.value];
      snapshot.blocks.first = snapshot.parts.front().part.blocks.last + 1;
      snapshot.parts.erase(snapshot.parts.begin());
      snapshot.position = snapshot.position + 1;
    }
  }

  TailResult start_tail() { return *cluster.run_query(cluster.get_gateway().tail_logs({.query = scan.query})); }

  // Inserts an aliased line at timestamp 500, and returns the timestamps that the next poll delivers.
  std::vector<int64_t> poll_after_insert(TailCursor cursor) {
    insert_aliased_line(500);
    const TailRequest tail{.query = scan.query, .cursor = std::move(cursor)};
    const TailResult result = *cluster.run_query(cluster.get_gateway().tail_logs(tail));
    std::vector<int64_t> timestamps;
    timestamps.reserve(result.lines.size());
    for (const ResultLine& line : result.lines) timestamps.push_back(line.key.timestamp_ns);
    return timestamps;
  }

  void record_deletion() {
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      Snapshot& snapshot = cluster.get_node(index).snapshots[kAliasShard.value];
      snapshot.tenant_mask_positions[get_tenant_slot("")] = snapshot.position = snapshot.position + 1;
      snapshot.mask_horizons.push_back({snapshot.position, INT64_MAX});
    }
  }

  bool is_snapshot_kept(uint32_t node_index) {
    return !cluster.get_node(node_index).last_snapshots[kAliasShard].expired();
  }

  Result<LogResult> query_logs(const LogScan& log_scan, ReadOptions options = {}) {
    return cluster.run_query(cluster.get_gateway().query_logs(log_scan, std::move(options)));
  }

  // Calls `change_shards` after the first page.
  Result<std::vector<int64_t>> stream_timestamps(const LogScan& log_scan, const std::function<void()>& change_shards,
                                                 Duration interval = {}) {
    const std::unique_ptr<LogQuery> query = cluster.get_gateway().start_log_query(log_scan, {}, interval);
    std::vector<int64_t> timestamps;
    while (!query->is_finished()) {
      const Result<std::vector<ResultLine>> page = cluster.run_query(query->read_page());
      if (!page) return page.get_error();
      if (timestamps.empty()) change_shards();
      for (const ResultLine& line : *page) timestamps.push_back(line.key.timestamp_ns);
    }
    return timestamps;
  }

  TestCluster cluster{1, {.page_bytes = 8192}};
  LogScan scan{.query = R"({service="alias"})", .time_range = {.min_ns = 0}, .limit = 1000};
};

// Selects by the dialect's other name of the service.
class OtherServiceLabelTest : public ChangingShardsTest {
 protected:
  OtherServiceLabelTest() { scan.query = R"({service_name="alias"})"; }
};

TEST_F(OtherServiceLabelTest, NewAliasDoesNotJoinAnAnswerThatHasBegun) {
  insert_lines(1000);
  const std::vector<int64_t> timestamps = *stream_timestamps(scan, [this] { insert_aliased_line(5000); });
  EXPECT_EQ(timestamps.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(timestamps, std::greater()));
}

TEST_F(OtherServiceLabelTest, LineOfAnyTimeIsFoundWhateverTheShardOfItsAliasHasLost) {
  insert_lines(2000);
  for (const Duration age : {1000h, 0h, -1000h}) insert_aliased_line(cluster.clock.get_unix_time_ns() - age.count());
  expire_first_part();
  for (const ShardId shard : {kAliasShard, ShardId(1)}) {
    cluster.change_routing({.spreads = {{compute_checksum("alias"), shard, 1}}});
    EXPECT_EQ(query_logs(scan)->lines.size(), 3);
    const TailRequest tail{.query = scan.query, .history_limit = 1000};
    EXPECT_EQ(cluster.run_query(cluster.get_gateway().tail_logs(tail))->lines.size(), 3);
  }
}

TEST_F(OtherServiceLabelTest, TailStartsOnlyWithEveryShardAndReplaysNoLine) {
  insert_aliased_line(1000);
  const auto set_path_suffix = [&](std::string_view old_suffix, std::string_view new_suffix) {
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      TestNode& node = cluster.get_node(index);
      const std::string path = node.snapshots[kStoredShard.value].parts.at(0).file->path;
      node.file_system.rename_file(path + std::string(old_suffix), path + std::string(new_suffix));
    }
  };
  set_path_suffix("", ".absent");
  EXPECT_FALSE(cluster.run_query(cluster.get_gateway().tail_logs({.query = scan.query})));
  set_path_suffix(".absent", "");
  EXPECT_EQ(poll_after_insert(start_tail().cursor), std::vector<int64_t>{500});
}

TEST_F(ChangingShardsTest, RoutingLabelNeedsOneShardAfterExpiry) {
  cluster.insert_rows({make_alias_row("alias", "stored", "alias")});
  insert_aliased_line(1000);
  insert_lines(2000);
  expire_first_part();
  for (const LogScan& routed_scan :
       {scan, LogScan{.query = R"({service_name="alias"})", .limit = 1000, .dialect = logql::Dialect::kLoki}}) {
    const LogResult result = *query_logs(routed_scan);
    EXPECT_EQ(result.lines.size(), 100);
    EXPECT_EQ(result.coverage.positions.size(), 1);
  }
}

// The gateway's map has the format version of the previous release.
class PreviousLabelRulesTest : public ChangingShardsTest {
 protected:
  PreviousLabelRulesTest() { set_format_version(kClusterFormatVersion - 1); }

  void set_format_version(uint32_t version) {
    ClusterMap map = *cluster.get_node(2).map;
    map.format_version = version;
    cluster.get_node(2).map = std::make_shared<const ClusterMap>(std::move(map));
  }

  // Every third has a null, which kQuery takes for an error only under the previous rules.
  void insert_events(int count) {
    std::vector<TestRow> rows;
    for (int index = 0; index < count; ++index) {
      const TestField error{"error", index % 3 == 0 ? "null" : "1", FieldType::kJson};
      rows.push_back({1000 + index, "stored", "", std::to_string(index), {error}});
    }
    cluster.insert_rows(rows);
  }

  static constexpr auto kQuery = R"({service="stored"} | json | error != "")";
  const LogScan event_scan{.query = kQuery, .limit = 1000};
};

TEST_F(PreviousLabelRulesTest, FilterChangesItsMeaningAtTheRaise) {
  insert_events(30);
  EXPECT_EQ(query_logs(event_scan)->lines.size(), 30);
  EXPECT_EQ(query_logs(event_scan)->coverage.positions.size(), 1);
  set_format_version(kClusterFormatVersion);
  EXPECT_EQ(query_logs(event_scan)->lines.size(), 20);
}

TEST_F(PreviousLabelRulesTest, AnswerKeepsItsRulesAcrossTheRaise) {
  insert_events(120);
  EXPECT_EQ(stream_timestamps(event_scan, [this] { set_format_version(kClusterFormatVersion); })->size(), 120);
}

TEST_F(PreviousLabelRulesTest, TailKeepsItsRulesUntilItHasFinishedItsBlocks) {
  cluster.get_node(2).context.options.page_bytes = 4 << 20;
  insert_events(30);
  TailRequest tail{.query = kQuery, .cursor = TailCursor(), .limit = 10, .wait = 0s};
  const auto count_new_lines = [&] {
    const TailResult result = *cluster.run_query(cluster.get_gateway().tail_logs(tail));
    tail.cursor = result.cursor;
    return result.lines.size();
  };
  ASSERT_EQ(count_new_lines(), 10);
  set_format_version(kClusterFormatVersion);
  tail.limit = 100;
  EXPECT_EQ(count_new_lines(), 20);
  insert_events(30);
  EXPECT_EQ(count_new_lines(), 20);
}

TEST_F(OtherServiceLabelTest, PartialAnswerLacksOnlyTheLinesOfItsMissingShards) {
  insert_lines(2000);
  insert_aliased_line(1000);
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    TestNode& node = cluster.get_node(index);
    node.file_system.remove_path(node.snapshots[kAliasShard.value].parts.at(0).file->path);
  }
  const LogResult result = *query_logs(scan, {.allows_partial = true});
  EXPECT_EQ(result.coverage.missing_shards, std::vector{kAliasShard});
  EXPECT_EQ(result.lines.size(), 1);
}

TEST_F(OtherServiceLabelTest, OtherAliasesAreNotLoaded) {
  std::vector<TestRow> rows;
  rows.reserve(600'000);
  for (int index = 0; index < 600'000; ++index)
    rows.push_back(make_alias_row(fmt::format("job-{}", index), "proxy", "alias"));
  cluster.insert_rows(std::move(rows));
  insert_aliased_line(1000);
  EXPECT_EQ(query_logs(scan)->lines.size(), 1);
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
    EXPECT_LT(cluster.get_node(index).server.get_cache_bytes(), 16 << 20);
}

TEST_F(OtherServiceLabelTest, AliasOfTooManyServicesToListIsFound) {
  constexpr size_t kServiceCount = 60'000;
  std::vector<TestRow> rows;
  for (size_t index = 0; index < kServiceCount; ++index) {
    const std::string service = fmt::format("job-{}", index);
    rows.push_back({1000, service, "", "aliased", {{"service_name", "alias"}}});
    rows.push_back(make_alias_row("alias", service, service));
  }
  cluster.insert_rows(std::move(rows));
  const LabelCountResult result =
      *cluster.run_query(cluster.get_gateway().count_labels({.query = scan.query, .time_range = {0, 2000}}, {}));
  EXPECT_EQ(result.counts.at(0).line_count, kServiceCount);
}

TEST_F(OtherServiceLabelTest, SelectorOfManyServicesFindsAliases) {
  insert_aliased_line(1000);
  insert_lines(2000);
  scan.query = R"({service_name=~"alias)";
  for (int index = 0; index < 200; ++index) scan.query += fmt::format("|other{}", index);
  scan.query += R"("})";
  EXPECT_EQ(query_logs(scan)->lines.size(), 101);
}

TEST_F(ChangingShardsTest, AnswerThatHasBegunOutlivesExpiryAndAFailover) {
  for (const bool is_forward : {false, true}) {
    scan.is_forward = is_forward;
    insert_lines(is_forward ? 2000 : 1000);
    const auto timestamps = stream_timestamps(scan, [&] {
      expire_first_part();
      cluster.clock.run_for(5min);
      cluster.freeze_node(is_forward ? 1 : 0);
    });
    ASSERT_TRUE(timestamps);
    EXPECT_EQ(timestamps->size(), 100);
  }
}

TEST_F(ChangingShardsTest, AnswerThatHasBegunSkipsAReplicaWithoutItsLease) {
  for (const bool is_deletion : {true, false}) {
    for (uint32_t node_index = 0; node_index < TestCluster::kNodeCount; ++node_index) {
      insert_lines(1000);
      const auto timestamps = stream_timestamps(scan, [&] {
        is_deletion ? record_deletion() : expire_first_part();
        ++cluster.get_node(node_index).snapshots[kAliasShard.value].history_id;  // As after a restart.
      });
      ASSERT_TRUE(timestamps) << timestamps.get_error().message;
      EXPECT_EQ(timestamps->size(), 100);
      if (is_deletion) expire_first_part();
    }
  }
}

TEST_F(ChangingShardsTest, AnswerFailsIfLinesAreRemovedAfterItsLease) {
  insert_lines(1000);
  for (const bool is_deletion : {true, false}) {
    const auto timestamps = stream_timestamps(scan, [&] {
      cluster.clock.run_for(11min);
      EXPECT_FALSE(is_snapshot_kept(0));
      is_deletion ? record_deletion() : expire_first_part();
    });
    ASSERT_FALSE(timestamps);
    EXPECT_EQ(timestamps.get_error().code, ErrorCode::kDataUnavailable);
  }
}

TEST_F(ChangingShardsTest, LeaseEndsWithItsQueryOrItsGateway) {
  insert_lines(1000);
  ASSERT_TRUE(stream_timestamps(scan, [this] { EXPECT_TRUE(is_snapshot_kept(0)); }));
  cluster.clock.run_for(100ms);
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) EXPECT_FALSE(is_snapshot_kept(index));
  const std::unique_ptr<LogQuery> query = cluster.get_gateway().start_log_query(scan, {});
  ASSERT_TRUE(cluster.run_query(query->read_page()));
  cluster.freeze_node(2);
  cluster.clock.run_for(70s);
  EXPECT_FALSE(is_snapshot_kept(0));
}

TEST_F(ChangingShardsTest, NoMomentOfADeletionFailsAnAnswer) {
  insert_lines(1000);
  for (Duration delay = 0s; delay < 10ms; delay += 100us) {
    cluster.clock.schedule_timer(cluster.clock.get_time() + delay, [this] { record_deletion(); });
    EXPECT_TRUE(query_logs(scan)) << delay.count();
    cluster.clock.run_for(1s);
  }
}

TEST_F(ChangingShardsTest, NoMomentOfADeletionFailsATailsHistory) {
  insert_lines(1000);
  for (Duration delay = 0s; delay < 10ms; delay += 100us) {
    cluster.clock.schedule_timer(cluster.clock.get_time() + delay, [this] { record_deletion(); });
    const auto result = cluster.run_query(cluster.get_gateway().tail_logs({.query = "{}", .history_limit = 1000}));
    ASSERT_TRUE(result) << delay.count();
    EXPECT_EQ(result->lines.size(), 100);
    cluster.clock.run_for(1s);
  }
}

TEST_F(ChangingShardsTest, TailEndsWithAnErrorAfterItsShardHasLeftTheMap) {
  TestNode& node = cluster.get_node(2);
  const std::shared_ptr<const ClusterMap> full_map = node.map;
  ClusterMap restored_map = *full_map;
  restored_map.shards.resize(2);
  restored_map.routing_changes.clear();
  node.context.confirm_routing = [](Duration /*timeout*/) -> Task<Status> { co_return Ok{}; };
  // These are in the first scan, in the sleep after it, and in the wait for new blocks.
  for (const Duration delay : {Duration(50us), Duration(100ms), Duration(1s)}) {
    node.map = full_map;
    const TimePoint start_time = cluster.clock.get_time();
    cluster.clock.schedule_timer(start_time + delay,
                                 [&] { node.map = std::make_shared<const ClusterMap>(restored_map); });
    const auto result =
        cluster.run_query(cluster.get_gateway().tail_logs({.query = "{}", .cursor = TailCursor(), .wait = 10s}));
    ASSERT_FALSE(result) << delay.count();
    EXPECT_EQ(result.get_error().code, ErrorCode::kBadRequest) << result.get_error().message;
    EXPECT_LT(cluster.clock.get_time(), start_time + 3s);
  }
}

TEST_F(ChangingShardsTest, QueryFailsOverFromANodeThatHasLeftTheMap) {
  insert_lines(1000);
  TestNode& node = cluster.get_node(2);
  const std::shared_ptr<const ClusterMap> restored_map = node.map;
  ClusterMap map = *restored_map;
  map.nodes.push_back({"node-3", "machine-3"});
  map.shards[kAliasShard.value].replicas = {NodeId(3)};
  node.map = std::make_shared<const ClusterMap>(std::move(map));
  cluster.clock.schedule_timer(cluster.clock.get_time() + 50us, [&] { node.map = restored_map; });
  EXPECT_EQ(query_logs(scan)->lines.size(), 100);
  EXPECT_GT(cluster.get_gateway_statistics().failover_count, 0);
}

TEST_F(ChangingShardsTest, TailAnswerHasNoLinesFromBothSidesOfADeletion) {
  cluster.get_node(2).context.options.page_bytes = 4 << 20;
  cluster.insert_rows(std::vector<TestRow>(1500, {1000, "alias", "", "tied"}));
  const TailRequest tail{.query = "{}", .cursor = TailCursor()};
  for (Duration delay = 0s; delay < 10ms; delay += 200us) {
    cluster.clock.schedule_timer(cluster.clock.get_time() + delay, [this] { record_deletion(); });
    const std::vector<ResultLine> lines = cluster.run_query(cluster.get_gateway().tail_logs(tail))->lines;
    ASSERT_EQ(lines.size(), tail.limit);
    // Only then do their ordinals count the same rows.
    EXPECT_EQ(lines.front().key.mask_position, lines.back().key.mask_position);
    cluster.clock.run_for(1s);
  }
}

TEST_F(ChangingShardsTest, TailOfSingleRowsOutlivesADeletionAfterManyTiedLines) {
  cluster.get_node(2).context.options.page_bytes = 4 << 20;
  std::vector<TestRow> rows(600);
  for (size_t index = 0; index < rows.size(); ++index)
    rows[index] = {1000, "alias", "", fmt::format("{} {}", index % 2 == 0 ? "even" : "odd", index)};
  cluster.insert_rows(rows);
  TailRequest tail{.query = "{} |= `even`", .cursor = TailCursor(), .limit = 200, .wait = 0s};
  TailCursor cursor = cluster.run_query(cluster.get_gateway().tail_logs(tail))->cursor;
  // As after scans that have exceeded a limit.
  cursor.backlogs = {
      {*std::exchange(cursor.after, {}), std::exchange(cursor.tie_history, {}), {{kAliasShard, BlockNumber(1)}}}};
  cursor.max_block_count = 1;
  cursor.max_row_count = 64;
  const auto read_remaining_lines = [&] {
    std::vector<std::string> texts;
    for (tail.cursor = cursor; !tail.cursor->backlogs.empty();) {
      const TailResult result = *cluster.run_query(cluster.get_gateway().tail_logs(tail));
      for (const ResultLine& line : result.lines) texts.emplace_back(line.text.get_view());
      tail.cursor = result.cursor;
    }
    return texts;
  };
  const std::vector<std::string> expected = read_remaining_lines();
  ASSERT_EQ(expected.size(), 100);
  record_deletion();
  EXPECT_EQ(read_remaining_lines(), expected);

  // A rewrite of the part without 50 of the delivered lines.
  rows.erase(rows.begin() + 300, rows.begin() + 400);
  cluster.insert_rows(rows);
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    Snapshot& snapshot = cluster.get_node(index).snapshots[kAliasShard.value];
    snapshot.parts.erase(snapshot.parts.begin());
    snapshot.parts[0].part.blocks = snapshot.blocks = {BlockNumber(1), BlockNumber(1)};
    snapshot.parts[0].part.omitted_row_count = 100;
  }
  record_deletion();
  EXPECT_EQ(read_remaining_lines(), expected);
}

TEST_F(ChangingShardsTest, AnswerWithAnIntervalReflectsItsFirstPositions) {
  scan.is_forward = true;
  insert_lines(1000);
  const auto replace_lines = [this] {
    insert_lines(2000);
    expire_first_part();
  };
  EXPECT_EQ(*stream_timestamps(scan, replace_lines, 40ns), (std::vector<int64_t>{1000, 1040, 1080}));
}

TEST_F(ChangingShardsTest, ReplicaThatLacksACursorsDeletionGivesATransientError) {
  insert_lines(1000);
  scan.after = LineKey{1050, kAliasShard, BlockNumber(1), "alias", 1, 0, Position(1000)};
  EXPECT_EQ(query_logs(scan, {.allows_stale = true}).get_error().code, ErrorCode::kDataUnavailable);
}

TEST_F(ChangingShardsTest, ReportedPositionIncludesEveryAppliedDeletion) {
  insert_lines(1000);
  record_deletion();
  const Position deletion_position = cluster.get_node(2).snapshots[kAliasShard.value].position;
  // As on replicas that lack the part of an entry before the deletion.
  for (const uint32_t index : {0, 1})
    cluster.get_node(index).snapshots[kAliasShard.value].position = deletion_position - 1;
  EXPECT_EQ(query_logs(scan, {.allows_stale = true})->coverage.positions.at(kAliasShard), deletion_position);
}

TEST_F(ChangingShardsTest, ExpiryOfAnotherServicesLinesIsHarmless) {
  cluster.insert_rows({{.timestamp_ns = 1000, .service = "other", .routing_key = "alias"}});
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
    cluster.get_node(index).snapshots[kAliasShard.value].parts.back().running_max_timestamp_ns = 1000;
  insert_lines(2000);
  ASSERT_EQ(stream_timestamps(scan, [] {})->size(), 100);
  const auto timestamps = stream_timestamps(scan, [this] { expire_first_part(); });
  ASSERT_TRUE(timestamps);
  EXPECT_EQ(timestamps->size(), 100);
}

TEST_F(ChangingShardsTest, ExpiryOfLinesBeyondTheLimitOrRangeIsHarmless) {
  for (const int64_t timestamp_ns : {1000, 2000, 3000}) insert_lines(timestamp_ns);
  const auto expire_after_lease = [this] {
    cluster.clock.run_for(11min);
    expire_first_part();
  };
  scan.limit = 150;
  EXPECT_EQ(stream_timestamps(scan, expire_after_lease)->size(), 150);
  scan.time_range.min_ns = 3000;
  EXPECT_EQ(stream_timestamps(scan, expire_after_lease)->size(), 100);
}

TEST_F(ChangingShardsTest, FirstPageStartsAgainIfItsLinesExpireBetweenRounds) {
  cluster.get_node(2).context.options.page_bytes = 4 << 20;
  // One shard has all the lines, and is first asked for less than half of them.
  const LogScan all{.query = "{}", .is_forward = true, .limit = 300};
  int64_t block_count = 0;
  while (block_count < 5) insert_lines(100 * block_count++);
  for (Duration delay = 0s; delay < 10ms; delay += 200us) {
    const TimePoint end_time = cluster.clock.get_time() + 1s;
    const Position old_position = cluster.get_node(0).snapshots[kAliasShard.value].position;
    cluster.clock.schedule_timer(cluster.clock.get_time() + delay, [this] {
      expire_first_part();
      expire_first_part();
    });
    const LogResult result = *query_logs(all);
    const int64_t first_ns = 100 * (block_count - (result.coverage.positions.at(kAliasShard) == old_position ? 5 : 3));
    ASSERT_EQ(result.lines.size(), 300);
    EXPECT_EQ(result.lines.front().key.timestamp_ns, first_ns);
    EXPECT_EQ(result.lines.back().key.timestamp_ns, first_ns + 299);
    cluster.clock.run_for(end_time - cluster.clock.get_time());
    for (int index = 0; index < 2; ++index) insert_lines(100 * block_count++);
  }
}

}  // namespace
}  // namespace wintrail
