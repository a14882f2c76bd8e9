// The gateway and its piece sender on virtual time, against scripted writers.
#include "ingest/gateway.h"

#include "busy_runtime.h"
#include "decoding.h"
#include "replica/insert/insert_messages.h"
#include "replica/routing/routing_messages.h"
#include "shard_state/received_totals.h"
#include "support/memory_file_system.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr NodeId kGatewayNode{3};

struct WriterScript {
  Duration delay = 10ms;
  std::optional<Error> error;
  Duration offer_delay = 0s;
  std::optional<Error> offer_error;
  Duration lookup_delay = 0s;
  std::optional<Error> lookup_error;
};

struct Attempt {
  uint32_t node = 0;
  InsertPiecesRequest request;
};

// Two groups of one shard, each on nodes 0, 1 and 2.
class Gateway : public testing::Test {
 protected:
  explicit Gateway(uint64_t buffer_bytes = 4 << 20) {
    const ShardPlacement placement{.replicas = {NodeId(0), NodeId(1), NodeId(2)}};
    const ClusterMap map{.cluster_id = ClusterId(1),
                         .shards_per_group = 1,
                         .nodes = {{"a", "a"}, {"b", "b"}, {"c", "c"}, {"d", "d"}},
                         .shards = {placement, placement},
                         .format_version = kClusterFormatVersion};
    runtime.run_task(initialize_cluster(store, map)).throw_if_error();
    disk.create_directories("/data");
    directory.start_polling();
    runtime.run_for(100ms);
    for (uint32_t node = 0; node < scripts.size(); ++node) {
      writers.push_back(network.attach_node(NodeId(node), runtime));
      serve_requests<InsertPiecesRequest>(*writers.back(), [this, node](NodeId, InsertPiecesRequest request) {
        return write_pieces(node, std::move(request));
      });
      serve_requests<FindKeysRequest>(*writers.back(), [this, node](NodeId, FindKeysRequest request) {
        return find_keys(node, std::move(request));
      });
    }
    gateway.emplace(NodeEnvironment{kGatewayNode, runtime, disk, *gateway_network, store, directory, flow_control},
                    IngestOptions{.buffer_bytes = buffer_bytes});
  }

  void change_map(const std::function<void(ClusterMap&)>& change) {
    runtime.run_task(directory.update_map(change)).throw_if_error();
  }

  Task<Result<InsertPiecesReply>> write_pieces(uint32_t node, InsertPiecesRequest request) {
    const TimePoint start_time = runtime.get_time();
    if (request.offer) {
      co_await sleep_for(runtime, scripts[node].offer_delay);
      if (scripts[node].offer_error) co_return *scripts[node].offer_error;
      const Duration wait_time = scripts[node].offer_delay;
      const ReadRowsRequest read{request.id, 0, 0, UINT64_MAX, wait_time, /*is_congested=*/wait_time > 0s};
      const auto rows = co_await call_node(*writers[node], kGatewayNode, read);
      if (!rows) co_return rows.get_error();
      EXPECT_EQ(rows->back().size(), request.offer->row_bytes.back());
    }
    attempts.push_back({node, request});
    if (piece_cpu_time > 0s) {
      cpu_idle_time = std::max(cpu_idle_time, runtime.get_time());
      for (const ShardBatch& batch : request.batches)
        cpu_idle_time += piece_cpu_time * static_cast<int64_t>(batch.count_pieces());
      co_await sleep_until(runtime, cpu_idle_time);
    }
    co_await sleep_for(runtime, scripts[node].delay);
    if (scripts[node].error) co_return *scripts[node].error;
    InsertPiecesReply reply{.service_time = runtime.get_time() - start_time};
    for (const ShardBatch& batch : request.batches) {
      for (size_t index = 0; index < batch.count_pieces(); ++index) {
        const PieceEntry piece = batch.get_piece(index);
        PieceOutcome& outcome = reply.outcomes.emplace_back().emplace();
        if (batch.shard == failing_shard) {
          outcome.error = Error{ErrorCode::kDiskFull};
        } else if (piece.service_hash == static_cast<uint32_t>(compute_checksum("refused"))) {
          outcome.error = Error{ErrorCode::kOverloaded};
        } else {
          outcome.reply = {Position(node + 1), !stored_keys.emplace(batch.shard, piece.key).second};
        }
      }
    }
    co_return reply;
  }

  Task<Result<FindKeysRequest::Reply>> find_keys(uint32_t node, FindKeysRequest request) {
    co_await sleep_for(runtime, scripts[node].lookup_delay);
    if (scripts[node].lookup_error) co_return *scripts[node].lookup_error;
    FindKeysRequest::Reply results;
    for (const KeyLookup& lookup : request.lookups) {
      lookup_shards.insert(lookup.shard);
      KeyLookupResult& result = results.emplace_back();
      if (stored_keys.contains({lookup.shard, lookup.key})) result.position = Position(1);
    }
    co_return results;
  }

  static std::string make_line(std::string_view service, size_t message_size) {
    return fmt::format("{{\"service\":\"{}\",\"message\":\"{}\"}}\n", service, std::string(message_size, 'a'));
  }

  Result<InsertResult> insert_body(std::string body, std::optional<std::string> key = {}) {
    const TimePoint start = runtime.get_time();
    auto result = runtime.run_task(
        gateway->insert_batch({.body = std::move(body), .idempotency_key = std::move(key), .is_sender_waiting = true}));
    latency = runtime.get_time() - start;
    return result;
  }

  std::vector<std::pair<uint32_t, bool>> list_nodes_and_resends() const {
    std::vector<std::pair<uint32_t, bool>> pairs;
    pairs.reserve(attempts.size());
    for (const Attempt& attempt : attempts) pairs.emplace_back(attempt.node, attempt.request.is_resent);
    return pairs;
  }

  void start_inserts(TaskGroup<Result<InsertResult>>& inserts, int insert_count, std::string_view service = "s") {
    for (int index = 0; index < insert_count; ++index) {
      inserts.spawn_task(gateway->insert_batch({.body = fmt::format(R"({{"service":"{}"}})", service)}));
    }
  }

  // Returns the number of acknowledged inserts. Every other one must have been refused.
  int finish_inserts(TaskGroup<Result<InsertResult>>& inserts) {
    int acknowledged_count = 0;
    while (const auto result = runtime.run_task(inserts.wait_for_result())) {
      acknowledged_count += *result ? 1 : 0;
      EXPECT_TRUE(*result || !result->get_error().is_outcome_unknown);
    }
    return acknowledged_count;
  }

  static std::string make_mixed_body(std::string_view members = "") {
    std::string body;
    for (int index = 0; index < 20; ++index) body += fmt::format("{{\"service\":\"s{}\"{}}}\n", index, members);
    return body;
  }

  BusyRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  SimulatedNetwork network{runtime};
  ClusterDirectory directory{runtime, disk, store, ClusterId(1), "/data"};
  std::array<WriterScript, 3> scripts;
  // The writers share one core, which takes this long for a piece.
  Duration piece_cpu_time{};
  TimePoint cpu_idle_time;
  std::optional<ShardId> failing_shard;
  std::vector<Attempt> attempts;
  std::set<std::pair<ShardId, BatchKey>> stored_keys;
  std::set<ShardId> lookup_shards;
  std::vector<std::unique_ptr<Network>> writers;
  std::unique_ptr<Network> gateway_network = network.attach_node(kGatewayNode, runtime);
  FlowControl flow_control{kGatewayNode, runtime, *gateway_network, [this] { return directory.get_map(); }};
  std::optional<IngestGateway> gateway;
  Duration latency{};
};

TEST_F(Gateway, PiecesShareTheBytesAndLinesOfTheirRequest) {
  const std::string body = make_mixed_body(R"(,"service_name":"alias")") + "\n\n\n";
  ASSERT_TRUE(insert_body(body));
  ReceivedTotals totals;
  for (const Attempt& attempt : attempts) {
    for (const ShardBatch& batch : attempt.request.batches)
      totals += {batch.get_piece(0).usage.received_byte_count, batch.get_piece(0).usage.line_count};
  }
  EXPECT_EQ(totals, (ReceivedTotals{body.size(), 20}));
}

TEST_F(Gateway, QuotaRefusesNewBatchesButNotTheRetryOfAPartlyStoredOne) {
  change_map([](ClusterMap& map) { map.ingest_rates[""] = 1000; });
  const std::string body = make_mixed_body() + make_line("s", 200'000);
  failing_shard = ShardId(1);
  ASSERT_TRUE(insert_body(body).get_error().is_outcome_unknown);
  failing_shard.reset();
  const size_t attempt_count = attempts.size();
  const Error error = insert_body(make_line("s", 1)).get_error();
  EXPECT_EQ(std::tuple(error.code, error.is_outcome_unknown, error.retry_after_seconds),
            std::tuple(ErrorCode::kQuotaExceeded, false, 30U));
  EXPECT_EQ(attempts.size(), attempt_count);
  ASSERT_TRUE(insert_body(body));
  EXPECT_EQ(stored_keys.size(), 2);
  EXPECT_EQ(insert_body(body).get_error().code, ErrorCode::kQuotaExceeded);
}

TEST_F(Gateway, ReportsPositionsAndDuplicates) {
  EXPECT_THAT(insert_body(make_mixed_body(), "key")->positions,
              ElementsAre(Pair(ShardId(0), Position(1)), Pair(ShardId(1), Position(1))));
  EXPECT_EQ(insert_body(make_mixed_body(), "key")->deduplicated_line_count, 20U);
  EXPECT_EQ(insert_body(make_mixed_body())->deduplicated_line_count, 0U);
  EXPECT_EQ(insert_body(make_mixed_body())->deduplicated_line_count, 0U);
  EXPECT_EQ(insert_body("\n")->report.line_count, 0U);
  EXPECT_EQ(gateway->get_statistics().formats[0].line_count, 80U);
  EXPECT_EQ(gateway->get_statistics().buffered_bytes, 0U);
}

TEST_F(Gateway, AvoidsAStartingReplicaForTwoSeconds) {
  scripts[0].error = Error{ErrorCode::kReplicaStarting};
  ASSERT_TRUE(insert_body("a"));
  ASSERT_TRUE(insert_body("a"));
  scripts[0].error.reset();
  runtime.run_for(2s);
  ASSERT_TRUE(insert_body("a"));
  EXPECT_THAT(list_nodes_and_resends(), ElementsAre(Pair(0, false), Pair(1, false), Pair(1, false), Pair(0, false)));
}

TEST_F(Gateway, RefusesBatchesForAShardInAnOutageWithoutWaitingForIt) {
  failing_shard = ShardId(1);
  ASSERT_FALSE(insert_body(make_mixed_body(), "first"));
  EXPECT_GE(latency, 5s);
  TaskScope prober;
  const auto send_probes = [](IngestGateway& target, auto body) -> Task<> {
    while (!co_await target.insert_batch({.body = body, .idempotency_key = "first"})) {
    }
  };
  prober.spawn_task(send_probes(*gateway, make_mixed_body()));
  runtime.run_for(100ms);
  const Result<InsertResult> result = insert_body(make_mixed_body(), "second");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kDiskFull);
  EXPECT_TRUE(result.get_error().is_outcome_unknown);
  EXPECT_LT(latency, 1s);
  EXPECT_EQ(stored_keys.size(), 2U);

  // Few retries reach the other shard, but enough to renew the key there.
  const BatchKey key = decode_request({.body = make_mixed_body(), .idempotency_key = "second"}).content_hash;
  attempts.clear();
  for (int retry_count = 0; retry_count < 60; ++retry_count) {
    runtime.run_for(1s);
    ASSERT_FALSE(insert_body(make_mixed_body(), "second"));
    ASSERT_LT(latency, 1s);
  }
  const auto has_key = [&](const Attempt& attempt) {
    return std::ranges::any_of(attempt.request.batches, [&](const ShardBatch& batch) {
      return batch.get_piece(0).key == key || batch.get_piece(batch.count_pieces() - 1).key == key;
    });
  };
  EXPECT_THAT(std::ranges::count_if(attempts, has_key), testing::AllOf(testing::Ge(2), testing::Le(5)));

  failing_shard.reset();
  runtime.run_for(1500ms);
  EXPECT_EQ(prober.get_task_count(), 0);
  EXPECT_TRUE(insert_body(make_mixed_body(), "second"));
  EXPECT_EQ(stored_keys.size(), 4U);
}

TEST_F(Gateway, StoresKeylessRetriesOnceWhileOneShardRefuses) {
  failing_shard = ShardId(1);
  for (int retry_count = 0; retry_count < 3; ++retry_count) EXPECT_FALSE(insert_body(make_mixed_body()));
  failing_shard.reset();
  EXPECT_TRUE(insert_body(make_mixed_body()));
  EXPECT_EQ(stored_keys.size(), 2U);
  EXPECT_EQ(insert_body(make_mixed_body())->deduplicated_line_count, 0U);
}

TEST_F(Gateway, HandsAnOverdueWritersPieceOverWithTheSameKey) {
  scripts[0].delay = 1min;
  ASSERT_TRUE(insert_body("a"));
  EXPECT_THAT(list_nodes_and_resends(), ElementsAre(Pair(0, false), Pair(1, true)));
  EXPECT_EQ(attempts[0].request.batches[0].batch.key, attempts[1].request.batches[0].batch.key);
  EXPECT_LT(latency, 1700ms);
}

TEST_F(Gateway, FailsOverFromAFrozenWriterBeforeItIsOverdue) {
  scripts[0].delay = 1min;
  network.set_silent(NodeId(0), true);
  ASSERT_TRUE(insert_body("a"));
  EXPECT_LT(latency, 500ms);
  ASSERT_TRUE(insert_body("a"));
  EXPECT_LT(latency, 20ms);
}

TEST_F(Gateway, ReturnsToAWriterOnlyAfterItsRecoveryTime) {
  scripts[0].delay = 1min;
  network.set_silent(NodeId(0), true);
  ASSERT_TRUE(insert_body("a"));
  runtime.run_for(12s);
  scripts[0].delay = 10ms;
  network.set_silent(NodeId(0), false);
  attempts.clear();
  ASSERT_TRUE(insert_body("a"));
  runtime.run_for(10s);
  ASSERT_TRUE(insert_body("a"));
  EXPECT_THAT(list_nodes_and_resends(), ElementsAre(Pair(1, false), Pair(0, false)));
}

TEST_F(Gateway, IsRefusedOnlyIfEveryAttemptWasRefused) {
  scripts.fill({.error = Error{ErrorCode::kReplicaStarting}});
  const Error refused = insert_body("a").get_error();
  EXPECT_EQ(refused.code, ErrorCode::kNotEnoughReplicas);
  EXPECT_FALSE(refused.is_outcome_unknown);
  EXPECT_LT(attempts.size(), 100U);

  scripts[1].error->is_outcome_unknown = true;
  EXPECT_TRUE(insert_body("a").get_error().is_outcome_unknown);
  scripts[1] = {.delay = 1min};
  EXPECT_TRUE(insert_body("a").get_error().is_outcome_unknown);
  EXPECT_LT(latency, 5100ms);
}

TEST_F(Gateway, OutcomeIsUnknownIfAnotherPieceWasStored) {
  failing_shard = ShardId(1);
  const Error error = insert_body(make_mixed_body()).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDiskFull);
  EXPECT_TRUE(error.is_outcome_unknown);
}

TEST_F(Gateway, ReportsEachShardsLatestOutcomeForFiveSeconds) {
  const auto list_inserts = [&] { return gateway->get_outcomes().list_recent_requests(runtime.get_time()); };
  failing_shard = ShardId(1);
  ASSERT_FALSE(insert_body(make_mixed_body()));
  EXPECT_EQ(list_inserts().outcomes.at(ShardId(0)).error, std::nullopt);
  EXPECT_EQ(list_inserts().outcomes.at(ShardId(1)).error, ErrorCode::kDiskFull);
  failing_shard.reset();
  ASSERT_TRUE(insert_body(make_mixed_body()));
  EXPECT_EQ(list_inserts().outcomes.at(ShardId(1)).error, std::nullopt);
  EXPECT_EQ(list_inserts().failure_count, 1U);
  runtime.run_for(5s);
  scripts[0].error = Error{ErrorCode::kOverloaded};
  ASSERT_FALSE(insert_body(make_mixed_body()));
  EXPECT_THAT(list_inserts().outcomes, testing::IsEmpty());
  EXPECT_EQ(list_inserts().failure_count, 0U);
}

TEST_F(Gateway, ReportsAnOverduePieceBeforeItFails) {
  scripts.fill({.delay = 1min});
  TaskGroup<Result<InsertResult>> inserts(runtime);
  start_inserts(inserts, 1);
  runtime.run_for(2900ms);
  EXPECT_THAT(gateway->get_outcomes().list_recent_requests(runtime.get_time()).outcomes, testing::IsEmpty());
  runtime.run_for(200ms);
  EXPECT_THAT(gateway->get_outcomes().list_recent_requests(runtime.get_time()).outcomes,
              ElementsAre(Pair(testing::_, testing::Field(&ShardOutcome::error, ErrorCode::kTimeout))));
}

TEST_F(Gateway, ReturnsOverloadToTheClient) {
  scripts[0].error = Error{ErrorCode::kOverloaded};
  const Error error = insert_body("a").get_error();
  EXPECT_EQ(error.code, ErrorCode::kOverloaded);
  EXPECT_FALSE(error.is_outcome_unknown);
  EXPECT_EQ(attempts.size(), 1U);
}

TEST_F(Gateway, ReturnsToAnOverdueWriterIfTheOthersFail) {
  scripts[0].delay = 2s;
  scripts[1].error = Error{ErrorCode::kOverloaded};
  scripts[2].error = Error{ErrorCode::kReplicaStarting};
  EXPECT_TRUE(insert_body("a"));
}

TEST_F(Gateway, GivesUpAndThenRefusesAtOnceWithoutQuorum) {
  store.set_quorum(false);
  scripts.fill({.error = Error{ErrorCode::kTimeout}});
  EXPECT_EQ(insert_body("a").get_error().code, ErrorCode::kNoQuorum);
  EXPECT_LT(latency, 4s);
  attempts.clear();
  const Error error = insert_body("a").get_error();
  EXPECT_EQ(error.code, ErrorCode::kNoQuorum);
  EXPECT_FALSE(error.is_outcome_unknown);
  EXPECT_TRUE(attempts.empty());
}

// Meanwhile its retries may be refused for any reason, or never arrive.
TEST_F(Gateway, KeepsTheKeyOfAFailedKeylessBatchForAnHourOnlyIfItIsDated) {
  const std::string dated_body = make_mixed_body(R"(,"timestamp":"2027-01-08T02:37:36Z")");
  const auto count_deduplicated_lines = [&](const std::string& body, Duration pause) {
    failing_shard = ShardId(1);
    EXPECT_FALSE(insert_body(body));
    failing_shard.reset();
    runtime.run_for(pause);
    return insert_body(body)->deduplicated_line_count;
  };
  EXPECT_GT(count_deduplicated_lines(dated_body, 59min), 0U);
  EXPECT_EQ(insert_body(dated_body)->deduplicated_line_count, 0U);
  EXPECT_GT(count_deduplicated_lines(make_mixed_body(), 59s), 0U);
  EXPECT_EQ(count_deduplicated_lines(dated_body + "undated\n", 121s), 0U);
}

TEST_F(Gateway, RefusalsKeepTheKeyOfAnUndatedBatchOnlyIfTheyMayBeItsRetries) {
  const auto count_deduplicated_lines = [&](const std::string& refused_body, const std::string& refused_tenant) {
    failing_shard = ShardId(1);
    EXPECT_FALSE(insert_body(make_mixed_body()));
    failing_shard.reset();
    store.set_quorum(false);
    for (int attempt_count = 0; attempt_count < 10; ++attempt_count) {
      runtime.run_for(30s);
      const auto result = runtime.run_task(gateway->insert_batch({.body = refused_body, .tenant = refused_tenant}));
      EXPECT_EQ(result.get_error().code, ErrorCode::kNoQuorum);
    }
    store.set_quorum(true);
    runtime.run_for(10s);
    return insert_body(make_mixed_body())->deduplicated_line_count;
  };
  EXPECT_GT(count_deduplicated_lines(make_mixed_body(), ""), 0U);
  EXPECT_EQ(insert_body(make_mixed_body())->deduplicated_line_count, 0U);
  EXPECT_EQ(count_deduplicated_lines(make_mixed_body(), "other"), 0U);
  EXPECT_EQ(count_deduplicated_lines(std::string(make_mixed_body().size(), 'x'), ""), 0U);
}

TEST_F(Gateway, RetryOverTheQuotaRenewsItsKeysOnceInAnInterval) {
  change_map([](ClusterMap& map) { map.ingest_rates[""] = 10; });
  const std::string body = make_mixed_body() + make_line("s", 200'000);
  const auto insert_batch = [&](const std::string& key) {
    return runtime.run_task(gateway->insert_batch({.body = body, .idempotency_key = key}));
  };
  const auto count_renewed_shards = [&](const std::string& key, Duration delay) {
    runtime.run_for(delay);
    lookup_shards.clear();
    EXPECT_EQ(insert_batch(key).get_error().code, ErrorCode::kQuotaExceeded);
    runtime.run_for(1s);
    return lookup_shards.size();
  };
  ASSERT_TRUE(insert_batch("stored"));
  const size_t attempt_count = attempts.size();
  EXPECT_EQ(count_renewed_shards("stored", 1s), 0U);
  EXPECT_EQ(count_renewed_shards("stored", 8min), 2U);
  EXPECT_EQ(count_renewed_shards("stored", 1min), 0U);
  EXPECT_EQ(count_renewed_shards("stored", 7min), 2U);
  EXPECT_EQ(count_renewed_shards("new", 8min), 0U);
  EXPECT_EQ(attempts.size(), attempt_count);
}

TEST_F(Gateway, AddsTheUploadTimeOnlyToAStatedAge) {
  const auto get_sent_age = [&](Duration retry_age) {
    EXPECT_TRUE(runtime.run_task(gateway->insert_batch({.body = "a",
                                                        .idempotency_key = "key",
                                                        .retry_age = retry_age,
                                                        .arrival_time = runtime.get_time() - 60min,
                                                        .upload_time = 59min})));
    return std::chrono::floor<std::chrono::minutes>(attempts.back().request.batches.at(0).retry_age);
  };
  EXPECT_EQ(get_sent_age(0s), 53min);
  EXPECT_EQ(get_sent_age(10min), 70min);
}

TEST_F(Gateway, AddsItsOwnWaitToTheAgeOfARetry) {
  scripts[0].delay = 700ms;
  scripts[0].error = Error{ErrorCode::kReplicaStarting};
  ASSERT_TRUE(runtime.run_task(gateway->insert_batch({.body = "a", .idempotency_key = "key", .retry_age = 1h})));
  EXPECT_GE(attempts.back().request.batches.at(0).retry_age, 1h + 700ms);
}

TEST_F(Gateway, RefusesABatchForGoodOnlyIfItsClientStatesAnOldAge) {
  scripts[0].error = Error{ErrorCode::kRetryTooOld};
  const TimePoint arrival_time = runtime.get_time() - 2h;
  const auto insert_batch = [&](Duration retry_age) {
    return runtime.run_task(gateway->insert_batch(
        {.body = "a", .idempotency_key = "key", .retry_age = retry_age, .arrival_time = arrival_time}));
  };
  EXPECT_EQ(insert_batch(1s).get_error().code, ErrorCode::kTimeout);
  EXPECT_GE(attempts.back().request.batches.at(0).retry_age, 2h);
  EXPECT_EQ(insert_batch(1h).get_error().code, ErrorCode::kRetryTooOld);
}

TEST_F(Gateway, PiecesOfAllShardsOfANodeShareACallAndKeepTheirOwnOutcomes) {
  TaskGroup<Result<InsertResult>> inserts(runtime);
  start_inserts(inserts, 128);
  for (int index = 0; index < 100; ++index)
    start_inserts(inserts, 1, index % 2 == 0 ? "refused" : fmt::to_string(index));
  EXPECT_EQ(finish_inserts(inserts), 178);
  EXPECT_EQ(stored_keys.size(), 178U);
  EXPECT_EQ(attempts.size(), 1U);
}

TEST_F(Gateway, ResendsEveryPieceOfASharedCallToAFailedWriter) {
  scripts[0].delay = 1min;
  network.set_silent(NodeId(0), true);
  TaskGroup<Result<InsertResult>> inserts(runtime);
  const TimePoint start = runtime.get_time();
  start_inserts(inserts, 300);
  EXPECT_EQ(finish_inserts(inserts), 300);
  EXPECT_LT(runtime.get_time() - start, 600ms);
}

TEST_F(Gateway, ResendsFewPiecesAndRefusesNoneWhileAllWritersAreSlow) {
  change_map([](ClusterMap& map) { map.shards[1].replicas = {NodeId(1), NodeId(2), NodeId(0)}; });
  scripts.fill({.delay = 2s});
  TaskGroup<Result<InsertResult>> inserts(runtime);
  for (int index = 0; index < 500; ++index) {
    inserts.spawn_task(gateway->insert_batch({.body = make_mixed_body()}));
    runtime.run_for(20ms);
  }
  EXPECT_EQ(finish_inserts(inserts), 500);
  EXPECT_LE(gateway->get_statistics().resent_piece_count, 55U);
}

class LoadedGateway : public Gateway {
 protected:
  LoadedGateway() : Gateway(IngestOptions().buffer_bytes) {}

  // Sends 200 batches of 20 kB a second, and yields how many of them were acknowledged in that time.
  int run_load(Duration duration) {
    acknowledged_count = 0;
    failures.clear();
    for (const TimePoint end_time = runtime.get_time() + duration; runtime.get_time() < end_time;) {
      inserts.spawn_task(insert_and_count());
      runtime.run_for(5ms);
    }
    return acknowledged_count;
  }

  Task<> insert_and_count(size_t message_size = 20'000) {
    const TimePoint start_time = runtime.get_time();
    const auto result = co_await gateway->insert_batch({.body = make_line("s", message_size)});
    acknowledged_count += result ? 1 : 0;
    if (!result) failures.emplace_back(result.get_error(), runtime.get_time() - start_time);
  }

  int acknowledged_count = 0;
  std::vector<std::pair<Error, Duration>> failures;
  TaskScope inserts;
};

TEST_F(LoadedGateway, KeepsItsGoodputAndRefusesTheRestWhileShortOfCpu) {
  runtime.busy_time = 200ms;
  piece_cpu_time = 10ms;
  run_load(20s);
  EXPECT_GT(run_load(10s), 800);
  for (const auto& [error, duration] : failures) {
    ASSERT_EQ(error.code, ErrorCode::kOverloaded);
    ASSERT_FALSE(error.is_outcome_unknown);
    ASSERT_EQ(duration, 3500ms);
  }
  runtime.busy_time = piece_cpu_time = 0s;
  run_load(8s);
  run_load(2s);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(LoadedGateway, IsNotLimitedByALateLoopOrSlowCommitsAlone) {
  runtime.busy_time = 200ms;
  run_load(5s);
  EXPECT_THAT(failures, testing::IsEmpty());
  runtime.busy_time = 0s;
  runtime.run_for(1s);
  for (WriterScript& script : scripts) script.delay = 2s;
  run_load(10s);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(LoadedGateway, IsNotLimitedByALateLoopBesideSlowCommits) {
  runtime.busy_time = 200ms;
  for (WriterScript& script : scripts) script.delay = 2s;
  run_load(15s);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(LoadedGateway, RefusesNothingWhenItResumesAfterAFreeze) {
  for (WriterScript& script : scripts) script.delay = 900ms;
  run_load(5s);
  // The pending replies, one late timer and the requests of three seconds all arrive at the end of the freeze.
  for (WriterScript& script : scripts) script.delay = 3s;
  run_load(50ms);
  for (WriterScript& script : scripts) script.delay = 900ms;
  runtime.run_for(2900ms);
  runtime.busy_time = 3s;
  runtime.run_for(HealthScore::kPeriod / 3);
  runtime.busy_time = 0s;
  for (int index = 0; index < 600; ++index) inserts.spawn_task(insert_and_count());
  run_load(6s);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(LoadedGateway, DelaysNoneOfTheClientsThatReturnWhileItCatchesUpAfterAFreeze) {
  for (WriterScript& script : scripts) script.delay = 4s;
  run_load(50ms);
  runtime.run_for(3s);
  for (WriterScript& script : scripts) script.delay = 900ms;
  runtime.busy_time = 300ms;
  run_load(1s);
  runtime.busy_time = 0s;
  run_load(10s);
  EXPECT_EQ(gateway->get_statistics().delayed_request_count, 0);
}

TEST_F(LoadedGateway, RefusesALargeUploadWithinFiveSeconds) {
  constexpr uint64_t kUploadBytes = 8 << 20;
  for (WriterScript& script : scripts) script.offer_delay = 1min;
  // Earlier uploads of the same sender keep holding its credit.
  for (int index = 0; index < 6; ++index) inserts.spawn_task(insert_and_count(kUploadBytes));
  runtime.run_for(100ms);
  InsertRequest request;
  const TimePoint start_time = runtime.get_time();
  const Status status = runtime.run_task(gateway->wait_for_upload_credit(request, {kUploadBytes, 0, kBodyStepBytes}));
  const Duration wait_time = runtime.get_time() - start_time;
  ASSERT_FALSE(status);
  EXPECT_LE(wait_time, 5s);
}

TEST_F(LoadedGateway, StalledUploadsDoNotDelayAnother) {
  constexpr uint64_t kUploadBytes = 16 << 20;
  const auto read_upload = [&](uint64_t byte_count) {
    InsertRequest request;
    for (uint64_t offset = 0; offset < byte_count; offset += kBodyStepBytes) {
      ASSERT_TRUE(runtime.run_task(gateway->wait_for_upload_credit(request, {kUploadBytes, offset, kBodyStepBytes})));
    }
  };
  for (int index = 0; index < 100; ++index) read_upload(2 * kBodyStepBytes);
  const TimePoint start_time = runtime.get_time();
  read_upload(kUploadBytes);
  EXPECT_LT(runtime.get_time() - start_time, 1s);
}

TEST_F(Gateway, FewPiecesAreRepeatedWhileEveryReplicaRefusesThem) {
  scripts.fill({.delay = 200ms, .error = Error{ErrorCode::kNotEnoughReplicas}});
  TaskGroup<Result<InsertResult>> inserts(runtime);
  start_inserts(inserts, 250);
  while (const auto result = runtime.run_task(inserts.wait_for_result())) EXPECT_FALSE(*result);
  EXPECT_LT(gateway->get_statistics().resent_piece_count, 350U);
}

TEST_F(Gateway, PushWithANestedServiceNeedsOnlyTheShardOfThatService) {
  size_t max_shard_count = 0;
  for (int index = 0; index < 8; ++index) {
    lookup_shards.clear();
    const Result<InsertResult> result = runtime.run_task(gateway->insert_batch(
        {.format = BodyFormat::kLokiJson,
         .body = fmt::format(R"({{"streams":[{{"stream":{{"app":{{"name":"s{}"}}}},"values":[["1","a"]]}}]}})", index),
         .idempotency_key = "key"}));
    ASSERT_TRUE(result);
    for (const auto& [shard, position] : result->positions) lookup_shards.insert(shard);
    max_shard_count = std::max(max_shard_count, lookup_shards.size());
  }
  EXPECT_EQ(max_shard_count, 1U);
}

TEST_F(Gateway, RefusesAPieceWhoseShardHasLeftTheMap) {
  failing_shard = ShardId(1);
  TaskGroup<Result<InsertResult>> inserts(runtime);
  inserts.spawn_task(gateway->insert_batch({.body = make_mixed_body(), .is_sender_waiting = true}));
  runtime.run_for(5ms);
  ASSERT_FALSE(attempts.empty());
  ClusterMap map = *directory.get_map();
  ++map.restore_count;
  map.shards.pop_back();
  directory.adopt_map(map);
  ASSERT_EQ(directory.get_map()->shards.size(), 1U);
  const auto result = runtime.run_task(inserts.wait_for_result());
  ASSERT_FALSE(*result);
  EXPECT_EQ(result->get_error().code, ErrorCode::kNotEnoughReplicas);
  EXPECT_TRUE(result->get_error().is_outcome_unknown);
}

// After a routing change, a batch under a key first looks up its former pieces.
class GatewayAfterRoutingChange : public Gateway {
 protected:
  GatewayAfterRoutingChange() {
    change_map([](ClusterMap& map) { map.routing_changes.push_back({.shard_count = 2, .shards_per_group = 2}); });
    // This writer has lost its link to the store.
    scripts[0] = {.delay = 1min, .lookup_delay = 1500ms};
  }
};

TEST_F(GatewayAfterRoutingChange, WaitsOnlyOnceForAWriterWhoseLookupTimesOut) {
  scripts[0].lookup_error = Error{ErrorCode::kTimeout};
  ASSERT_TRUE(insert_body(make_mixed_body(), "key"));
  EXPECT_LT(latency, 1s);
}

TEST_F(GatewayAfterRoutingChange, WaitsOnlyOnceForAWriterWhoseLookupSucceedsLate) {
  ASSERT_TRUE(insert_body(make_mixed_body(), "key"));
  EXPECT_LT(latency, 1s);
}

TEST_F(GatewayAfterRoutingChange, KeepsTheWriterIfEveryLookupIsSlow) {
  scripts.fill({.lookup_delay = 1200ms});
  ASSERT_TRUE(insert_body(make_mixed_body(), "key"));
  EXPECT_THAT(list_nodes_and_resends(), testing::Each(Pair(0, false)));
}

TEST_F(Gateway, AvoidsAWriterThatWasOverdue) {
  scripts[0].delay = 1min;
  ASSERT_TRUE(insert_body("a"));
  ASSERT_TRUE(insert_body("a"));
  EXPECT_LT(latency, 20ms);
}

TEST_F(Gateway, KeyLookupAtAShardThatIsDownHoldsNoCredit) {
  for (const auto& writer : writers) {
    serve_requests<FindKeysRequest>(*writer, [](NodeId, const auto&) -> Task<Result<FindKeysRequest::Reply>> {
      co_return Error{ErrorCode::kReplicaStarting};
    });
  }
  const auto check_credit = [&](std::string body) {
    TaskGroup<Result<InsertResult>> inserts(runtime);
    inserts.spawn_task(gateway->insert_batch({.body = std::move(body), .idempotency_key = "key"}));
    runtime.run_for(200ms);
    EXPECT_EQ(gateway->get_statistics().active_request_count, 1);
    EXPECT_EQ(gateway->get_statistics().backlog_bytes, 0);
    EXPECT_GT(gateway->get_statistics().buffered_bytes, 0);
    EXPECT_EQ(finish_inserts(inserts), 0);
  };
  change_map([](ClusterMap& map) {
    map.routing_changes.push_back(
        {.shard_count = 2, .shards_per_group = 1, .spreads = {{compute_checksum("s"), ShardId(0), 2}}});
  });
  check_credit(make_line("s", 1));
}

TEST_F(Gateway, StormOfOneServiceIsBoundedAndSparesTheOthers) {
  scripts[0].delay = 1s;
  TaskGroup<Result<InsertResult>> storm(runtime);
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 50; ++index)
      storm.spawn_task(gateway->insert_batch({.body = make_line("storm", 100'000)}));
    EXPECT_LE(gateway->get_statistics().buffered_bytes, gateway->get_options().buffer_bytes);
    runtime.run_for(20ms);
  }
  EXPECT_GT(gateway->get_statistics().failed_request_counts[ErrorCode::kOverloaded], 450U);
  EXPECT_TRUE(insert_body(make_line("quiet", 100'000)));
}

TEST_F(Gateway, SmallBodyIsNotHeldBackOnTheConnectionOfAServiceThatFillsItsBuffer) {
  scripts[0].delay = 1s;
  const auto connection_tag = std::make_shared<uint64_t>();
  TaskGroup<Result<InsertResult>> storm(runtime);
  for (int index = 0; index < 20; ++index) {
    storm.spawn_task(
        gateway->insert_batch({.body = make_line("storm", 100'000), .sender_service_hash = connection_tag}));
  }
  runtime.run_for(100ms);
  InsertRequest request{.body = make_line("quiet", 200'000), .sender_service_hash = connection_tag};
  const size_t body_bytes = request.body.size();
  EXPECT_TRUE(runtime.run_task(gateway->wait_for_upload_credit(request, {body_bytes, 0, body_bytes})));
  EXPECT_EQ(request.credit_wait_time, 0s);
  const uint64_t delayed_count = gateway->get_statistics().delayed_request_count;
  EXPECT_TRUE(runtime.run_task(gateway->insert_batch(std::move(request))));
  EXPECT_EQ(gateway->get_statistics().delayed_request_count, delayed_count);
}

TEST_F(Gateway, OffersALargePieceInsteadOfPushingIt) {
  ASSERT_TRUE(insert_body(make_line("s", 100'000)));
  EXPECT_FALSE(attempts.back().request.offer);
  ASSERT_TRUE(insert_body(make_line("s", 300'000)));
  EXPECT_TRUE(attempts.back().request.batches.front().batch.rows.empty());

  attempts.clear();
  scripts[0].offer_error = Error{ErrorCode::kOverloaded};
  const auto result = insert_body(make_line("s", 300'000));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kOverloaded);
  EXPECT_FALSE(result.get_error().is_outcome_unknown);
  EXPECT_TRUE(attempts.empty());
}

TEST_F(Gateway, FailsOverWhenAnUnreadOfferTimesOutAndKeepsTheOutcomeCertain) {
  scripts[0].offer_error = Error{ErrorCode::kTimeout, "", /*is_outcome_unknown=*/true};
  ASSERT_TRUE(insert_body(make_line("s", 300'000)));
  EXPECT_THAT(list_nodes_and_resends(), ElementsAre(Pair(1, false)));
  scripts[1].offer_error = scripts[2].offer_error = scripts[0].offer_error;
  EXPECT_FALSE(insert_body(make_line("s", 300'000)).get_error().is_outcome_unknown);
}

TEST_F(Gateway, PushesAsMuchAsTheWriterHasReadWithoutDelay) {
  scripts[0].delay = 500ms;
  const auto count_offers_of_burst = [&] {
    const uint64_t initial_count = gateway->get_statistics().offer_count;
    TaskGroup<Result<InsertResult>> inserts(runtime);
    for (int index = 0; index < 50; ++index) {
      inserts.spawn_task(gateway->insert_batch({.body = make_line(fmt::to_string(index), 10'000)}));
    }
    EXPECT_EQ(finish_inserts(inserts), 50);
    return gateway->get_statistics().offer_count - initial_count;
  };
  scripts[0].offer_delay = 200ms;
  EXPECT_GT(count_offers_of_burst(), 0U);
  scripts[0].offer_delay = 0s;
  EXPECT_GT(count_offers_of_burst(), 0U);
  EXPECT_EQ(count_offers_of_burst(), 0U);
}

TEST_F(Gateway, CongestedWriterTakesTheCreditOfABusyServiceOnly) {
  scripts[0].offer_delay = 200ms;
  ASSERT_TRUE(insert_body(make_line("s", 300'000)));
  TaskGroup<Result<InsertResult>> inserts(runtime);
  inserts.spawn_task(gateway->insert_batch({.body = make_line("s", 300'000)}));
  runtime.run_for(10ms);
  for (const char* service : {"s", "quiet"})
    inserts.spawn_task(gateway->insert_batch({.body = make_line(service, 10'000)}));
  EXPECT_EQ(finish_inserts(inserts), 3);
  for (const Attempt& attempt : attempts) {
    EXPECT_EQ(attempt.request.offer.has_value(), attempt.request.batches.front().service_hash == compute_checksum("s"));
  }
}

TEST_F(Gateway, BusyServiceKeepsItsCreditAsASmallShareOfAMixedBatch) {
  scripts[0].offer_delay = 200ms;
  ASSERT_TRUE(insert_body(make_line("s", 300'000)));
  TaskGroup<Result<InsertResult>> inserts(runtime);
  inserts.spawn_task(gateway->insert_batch({.body = make_line("s", 300'000)}));
  runtime.run_for(10ms);
  const ShardRouter router(*directory.get_map());
  std::string other_service = "other";
  while (router.select_group(other_service) == router.select_group("s")) other_service += '+';
  ASSERT_TRUE(insert_body(make_line("s", 2'000) + make_line(other_service, 20'000)));
  EXPECT_FALSE(attempts.back().request.offer);
  EXPECT_EQ(std::ranges::count_if(attempts, [](const Attempt& attempt) { return attempt.request.offer.has_value(); }),
            1);
  EXPECT_EQ(finish_inserts(inserts), 1);
}

TEST_F(Gateway, UploadStopsWaitingForTheLinkOnceMostOfItsBodyHasArrived) {
  const LinkWindow::Credit whole_window = runtime.run_task(
      flow_control.link.acquire_credit({}, LinkWindow::kMaxChunkBytes, QueuePosition::kBack, kNoDeadline));
  for (const size_t arrived_bytes : {400'000, 600'000}) {
    const TimePoint arrival_time = runtime.get_time() + 250ms;
    const auto count_unread_bytes = [&] { return runtime.get_time() < arrival_time ? 0 : arrived_bytes; };
    InsertRequest request;
    const Status credit =
        runtime.run_task(gateway->wait_for_upload_credit(request, {1'000'000, 0, kBodyStepBytes, count_unread_bytes}));
    EXPECT_EQ(static_cast<bool>(credit), arrived_bytes == 600'000);
    EXPECT_EQ(request.credit_wait_time, credit ? 300ms : 3500ms);
  }
}

TEST_F(Gateway, PausesAndRefusesOnlyTheUploadsOfAServiceWhoseRowsWait) {
  scripts[0].offer_delay = 4s;
  const auto make_request = [](const char* service) {
    return InsertRequest{.body = make_line(service, 600'000), .parameters = {.default_service = service}};
  };
  TaskGroup<Result<InsertResult>> inserts(runtime);
  inserts.spawn_task(gateway->insert_batch(make_request("storm")));
  InsertRequest quiet_request = make_request("quiet");
  InsertRequest storm_request = make_request("storm");
  for (InsertRequest* request : {&quiet_request, &storm_request}) {
    const Status credit =
        runtime.run_task(gateway->wait_for_upload_credit(*request, {request->body.size(), 0, kBodyStepBytes}));
    EXPECT_EQ(static_cast<bool>(credit), request == &quiet_request);
    EXPECT_TRUE(credit ||
                (credit.get_error().code == ErrorCode::kOverloaded && !credit.get_error().is_outcome_unknown));
  }
  EXPECT_EQ(quiet_request.credit_wait_time, 0s);
  EXPECT_THAT(storm_request.credit_wait_time, testing::AllOf(testing::Gt(3s), testing::Lt(4s)));
  EXPECT_EQ(finish_inserts(inserts), 1);
}

}  // namespace
}  // namespace wintrail
