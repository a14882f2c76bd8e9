// Retries that outlast the deduplication window.
#include <gmock/gmock.h>

#include "ingest/omitted_rows.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr Duration kWindow = 8s;

class LongRetries : public Scenario {
 protected:
  LongRetries() {
    options.replica.deduplication_time = kWindow;
    options.replica.deduplication_blocks = 4;
    options.replica.log_retention_entries = 4;
    options.replica.merge_policy.fan_in = 2;
  }

  // Other clients advance the window meanwhile.
  void insert_for(NodeId writer, Duration duration) {
    for (const TimePoint end_time = cluster->get_time() + duration; is_running_before(end_time);) {
      insert_pieces(writer, 1);
      cluster->run_for(300ms);
    }
  }

  void retry_for(NodeId writer, const TestPiece& piece, Duration duration) {
    for (const TimePoint end_time = cluster->get_time() + duration; is_running_before(end_time);) {
      ASSERT_TRUE(try_insert(writer, piece)->front().is_duplicate);
      insert_for(writer, 1s);
    }
  }
};

TEST_F(LongRetries, AreRecognisedByEveryWriterAndAfterRestartsAndARebuild) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  retry_for(kNodeA, piece, 3 * kWindow);
  retry_for(kNodeB, piece, kWindow);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->cut_power(node);
  cluster->replace_disk(kNodeC);
  heal_faults();
  expect_convergence();
  retry_for(kNodeC, piece, kWindow);
  expect_convergence();
}

TEST_F(LongRetries, RenewAKeyOnceInAQuarterOfTheWindowAndUntilTheyEnd) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_piece(kNodeA, piece);
  insert_for(kNodeA, 1s);
  EXPECT_EQ(count_entries(EntryType::kRenewKeys), 0U);
  for (const TimePoint end_time = cluster->get_time() + (2 * kWindow); is_running_before(end_time);) {
    insert_piece(kNodeA, piece);
    cluster->run_for(100ms);
  }
  EXPECT_THAT(count_entries(EntryType::kRenewKeys), testing::AllOf(testing::Ge(4U), testing::Le(9U)));
  insert_for(kNodeA, 2 * kWindow);
  EXPECT_FALSE(try_insert(kNodeA, piece)->front().is_duplicate);
}

TEST_F(LongRetries, ThatOutlastTheRetentionStoreNoDeletedLine) {
  options.replica.retention = 3 * kWindow;
  start_cluster();
  cluster->disable_checks();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  delete_pieces(kNodeA, "red", {piece.id});
  retry_for(kNodeA, piece, 6 * kWindow);
  retry_for(kNodeB, piece, 2 * kWindow);
  EXPECT_THAT(*read_pieces(kNodeA), testing::Not(testing::Contains(piece.id)));
  insert_for(kNodeA, 2 * kWindow);
  EXPECT_FALSE(try_insert(kNodeA, piece)->front().is_duplicate);
}

TEST_F(LongRetries, ThatOutlastTheRetentionStoreNoExpiredLine) {
  options.replica.retention = 3 * kWindow;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  retry_for(kNodeA, piece, 6 * kWindow);
  EXPECT_THAT(*read_pieces(kNodeA), testing::Not(testing::Contains(piece.id)));
}

TEST_F(LongRetries, OfManyBatchesShareTheirEntries) {
  start_cluster();
  std::vector<TestPiece> pieces(600);
  std::ranges::generate(pieces, [&] { return cluster->make_piece(); });
  ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, pieces)));
  for (int round = 0; round < 4; ++round) {
    insert_for(kNodeA, kWindow / 2);
    EXPECT_THAT(*cluster->run_call(cluster->insert_batch(kNodeA, pieces)),
                testing::Each(testing::Field(&InsertPieceReply::is_duplicate, true)));
  }
  EXPECT_LE(count_entries(EntryType::kRenewKeys), 4U * 6);
}

TEST_F(LongRetries, WithTheirAgeAreRefusedOnceTheKeyMayBeForgotten) {
  start_cluster();
  TestPiece piece = cluster->make_piece();
  const TimePoint start_time = cluster->get_time();
  insert_piece(kNodeA, piece);
  for (int round = 0; round < 6; ++round) {
    insert_for(kNodeA, kWindow / 2);
    piece.retry_age = cluster->get_time() - start_time;
    ASSERT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
  }
  insert_for(kNodeA, 2 * kWindow);
  piece.retry_age = cluster->get_time() - start_time;
  for (const NodeId node : {kNodeA, kNodeB}) {
    EXPECT_EQ(cluster->run_call(cluster->insert_batch(node, {piece})).get_error().code, ErrorCode::kRetryTooOld);
    EXPECT_EQ(try_insert(node, piece).get_error().code, ErrorCode::kRetryTooOld);
  }
  expect_convergence();
}

TEST_F(LongRetries, AgeWhileTheWriterReadsTheirRows) {
  start_cluster();
  set_merges_paused(true);
  TestPiece piece = cluster->make_piece();
  // insert_batch offers such a piece instead of pushing it.
  while (compute_piece_key(piece.id).low % 2 != 0) piece = cluster->make_piece();
  const TimePoint start_time = cluster->get_time();
  insert_piece(kNodeA, piece);
  cluster->run_for(kWindow);
  insert_pieces(kNodeA, options.replica.deduplication_blocks + 1);
  cluster->intercept_messages([](const NetworkMessage& message) {
    return message.type == MessageType::kReadRows && message.is_reply ? 800ms : 0ms;
  });
  piece.retry_age = cluster->get_time() - start_time;
  const InsertReplies replies = cluster->run_call(cluster->insert_batch(kNodeB, {piece}));
  ASSERT_FALSE(replies);
  EXPECT_EQ(replies.get_error().code, ErrorCode::kRetryTooOld);
}

TEST_F(LongRetries, WithTheirAgeAreStoredAfterAnOutageOfAnyLength) {
  start_cluster();
  insert_for(kNodeA, 2 * kWindow);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->kill_node(node);
  TestPiece piece = cluster->make_piece();
  const TimePoint start_time = cluster->get_time();
  ASSERT_FALSE(cluster->run_call(cluster->insert_batch(kNodeC, {piece})));
  cluster->run_for(10 * kWindow);
  heal_faults();
  expect_convergence();
  insert_pieces(kNodeA, 1);
  piece.retry_age = cluster->get_time() - start_time;
  insert_piece(kNodeB, piece);
  expect_convergence();
}

TEST_F(LongRetries, RefusalOfOnePieceAcknowledgesNoCopyOfItInTheSameSeal) {
  start_cluster();
  insert_for(kNodeA, 2 * kWindow);
  const TestPiece piece = cluster->make_piece();
  TestPiece old_retry = piece;
  old_retry.retry_age = 2 * kWindow;
  const PendingInsert first = start_insert(cluster->insert_at_writer(kNodeA, old_retry));
  const PendingInsert second = start_insert(cluster->insert_at_writer(kNodeA, piece));
  EXPECT_EQ(wait_for_insert(first).get_error().code, ErrorCode::kRetryTooOld);
  EXPECT_EQ(wait_for_insert(second).get_error().code, ErrorCode::kRetryTooOld);
}

// The parameter is the replica that renews the key. The writer's append conflicts with another replica's renewal, and
// waits for the append lock behind its own.
class RenewalDuringACommit : public LongRetries, public testing::WithParamInterface<NodeId> {};

TEST_P(RenewalDuringACommit, MakesThePieceADuplicate) {
  start_cluster();
  set_merges_paused(true);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_pieces(kNodeA, options.replica.deduplication_blocks);
  // The key stays in the window until the next block.
  cluster->run_for(2 * kWindow);
  bool has_proposed = false;
  cluster->intercept_messages([&](const NetworkMessage& message) {
    const bool is_proposal = message.type == MessageType::kSyncLog && !message.is_reply && message.sender == GetParam();
    return is_proposal && !std::exchange(has_proposed, true) ? 800ms : 0ms;
  });
  const PendingInsert first_retry = start_insert(cluster->insert_at_writer(GetParam(), piece));
  wait_until([&] { return has_proposed; });
  insert_pieces(kNodeA, 1);
  bool has_sent_renewal = false;
  cluster->intercept_transactions([&](NodeId /*node*/, const Transaction& transaction) {
    has_sent_renewal |= appends_entry(transaction);
    return TransactionDelays{.request = appends_entry(transaction) ? 500ms : 0ms};
  });
  wait_until([&] { return has_sent_renewal; });
  const size_t part_count = list_part_paths(kNodeC).size();
  const PendingInsert retry = start_insert(cluster->insert_at_writer(kNodeA, piece));
  // A stages a part only if its check has missed the key.
  wait_until([&] { return list_part_paths(kNodeC).size() > part_count; });
  ASSERT_EQ(count_entries(EntryType::kRenewKeys), 0U);
  EXPECT_TRUE(wait_for_insert(retry)->front().is_duplicate);
  EXPECT_TRUE(wait_for_insert(first_retry)->front().is_duplicate);
  EXPECT_EQ(count_entries(EntryType::kRenewKeys), 1U);
  heal_faults();
  expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(Renewers, RenewalDuringACommit, testing::Values(kNodeA, kNodeB));

TEST_F(LongRetries, KeepARenewedKeyIfTheIndexIsResetBeforeTheAppend) {
  start_cluster();
  set_merges_paused(true);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_pieces(kNodeA, options.replica.deduplication_blocks);
  const auto find_key = [this](const TestPiece& searched_piece) {
    const FindKeysRequest request{{{ShardId(0), compute_piece_key(searched_piece.id), RoutingVersion(1)}}};
    return cluster->run_call(cluster->run_on_node<FindKeysRequest::Reply>(
        kNodeA, [request](NodeProcess& process) { return call_node(*process.network, kNodeA, request); }));
  };
  // Only the first lookup confirms the fence.
  ASSERT_TRUE(find_key(cluster->make_piece()));
  cluster->run_for(2 * kWindow);
  bool has_proposed = false;
  bool drops_confirmations = false;
  cluster->intercept_messages([&](const NetworkMessage& message) -> std::optional<Duration> {
    if (message.is_reply) return 0s;
    const bool is_from_writer = message.sender == kNodeA;
    if (message.type == (is_from_writer ? MessageType::kFetchPart : MessageType::kStagePart) &&
        (is_from_writer || message.receiver == kNodeA))
      return std::nullopt;
    if (message.type == MessageType::kConfirm && is_from_writer && drops_confirmations) return std::nullopt;
    const bool is_proposal = message.type == MessageType::kSyncLog && is_from_writer;
    return is_proposal && !std::exchange(has_proposed, true) ? 800ms : 0ms;
  });
  const PendingInsert first_retry = start_insert(cluster->insert_at_writer(kNodeA, piece));
  wait_until([&] { return has_proposed; });
  // This block expires the key of `piece`, and A gets no copy of it.
  const TestPiece missing_piece = cluster->make_piece();
  insert_piece(kNodeB, missing_piece);
  bool has_sent_renewal = false;
  cluster->intercept_transactions([&](NodeId /*node*/, const Transaction& transaction) {
    has_sent_renewal |= appends_entry(transaction);
    return TransactionDelays{.request = appends_entry(transaction) ? 2s : 0s};
  });
  wait_until([&] { return has_sent_renewal; });
  const size_t part_count = list_part_paths(kNodeC).size();
  const PendingInsert retry = start_insert(cluster->insert_at_writer(kNodeA, piece));
  // The failed confirmation of a block that A lacks resets the index, while the staged part waits for the append lock.
  drops_confirmations = true;
  (void)find_key(missing_piece);
  drops_confirmations = false;
  cluster->intercept_transactions({});
  ASSERT_GT(list_part_paths(kNodeC).size(), part_count);
  ASSERT_EQ(get_statistics(kNodeA).key_index_bytes, 0U);
  ASSERT_EQ(count_entries(EntryType::kRenewKeys), 0U);
  const InsertReplies replies = wait_for_insert(retry);
  ASSERT_TRUE(replies);
  EXPECT_TRUE(replies->front().is_duplicate);
  EXPECT_TRUE(wait_for_insert(first_retry)->front().is_duplicate);
  heal_faults();
  expect_convergence();
}

// The service starts in shard 0.
class LongRetriesAcrossARoutingChange : public LongRetries {
 protected:
  LongRetriesAcrossARoutingChange() {
    options.shard_count = options.max_shard_count = 2;
    options.shards_per_group = 1;
    start_cluster();
    client.emplace(*cluster);
    move_service(ShardId(0));
    batch = client->make_batch({"moved"});
  }

  void move_service(ShardId shard) {
    EXPECT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, "moved", shard, 1)));
  }

  std::optional<RoutedClient> client;
  std::vector<TestPiece> batch;
};

TEST_F(LongRetriesAcrossARoutingChange, KeepTheKeyInTheFormerShard) {
  ASSERT_TRUE(cluster->run_call(client->insert_batch(kNodeA, batch)));
  move_service(ShardId(1));
  for (int round = 0; round < 12; ++round) {
    insert_for(kNodeA, kWindow / 4);
    ASSERT_GT(cluster->run_call(client->insert_batch(NodeId(round % 3), batch))->duplicate_row_count, 0U);
  }
}

TEST_F(LongRetriesAcrossARoutingChange, AreRefusedOnlyIfTheFormerShardMayHaveForgottenTheKey) {
  set_merges_paused(true);
  const TimePoint start_time = cluster->get_time();
  ASSERT_TRUE(cluster->run_call(client->insert_batch(kNodeA, batch)));
  move_service(ShardId(1));
  insert_for(kNodeA, kWindow);
  std::vector<TestPiece> later_batch = client->make_batch({"moved"});
  insert_for(kNodeA, 2 * kWindow);
  // This lookup tells the gateway that the former shard has no key left.
  ASSERT_TRUE(cluster->run_call(client->insert_batch(kNodeA, client->make_batch({"moved"}))));
  batch.front().retry_age = cluster->get_time() - start_time;
  const Error error = cluster->run_call(client->insert_batch(kNodeA, batch)).get_error();
  EXPECT_EQ(error.code, ErrorCode::kRetryTooOld);
  EXPECT_TRUE(error.is_outcome_unknown);
  later_batch.front().retry_age = batch.front().retry_age - kWindow;
  EXPECT_TRUE(cluster->run_call(client->insert_batch(kNodeA, later_batch)));
}

// The parameter says whether another retry renews the key between the lookup and the append of the late one.
class RetryAfterTheWindow : public LongRetriesAcrossARoutingChange, public testing::WithParamInterface<bool> {
 protected:
  Task<> send_retry(NodeId gateway, std::optional<Result<BatchReceipt>>& receipt) {
    receipt = co_await client->insert_batch(gateway, batch);
  }
};

TEST_P(RetryAfterTheWindow, IsStoredAgainOnceItsLookupHasMissedTheKey) {
  set_merges_paused(true);
  ASSERT_TRUE(cluster->run_call(client->insert_batch(kNodeA, batch)));
  // The batch then has another piece key in the same shard.
  move_service(ShardId(1));
  move_service(ShardId(0));
  for (uint64_t count = 0; count < options.replica.deduplication_blocks; ++count)
    ASSERT_TRUE(cluster->run_call(client->insert_batch(kNodeA, client->make_batch({"moved"}))));
  // The key stays in the index until the next block.
  cluster->run_for(2 * kWindow);
  bool has_proposed = !GetParam();
  cluster->intercept_messages([&](const NetworkMessage& message) {
    if (message.type == MessageType::kInsertPieces && message.sender == kNodeB) return 600ms;
    const bool is_proposal = message.type == MessageType::kSyncLog && !message.is_reply && message.sender == kNodeA;
    return is_proposal && !std::exchange(has_proposed, true) ? 400ms : 0ms;
  });
  std::optional<Result<BatchReceipt>> renewing_receipt;
  std::optional<Result<BatchReceipt>> late_receipt;
  TaskScope retries;
  if (GetParam()) retries.spawn_task(send_retry(kNodeA, renewing_receipt));
  wait_until([&] { return has_proposed; });
  insert_pieces(kNodeA, 1);
  retries.spawn_task(send_retry(kNodeB, late_receipt));
  if (GetParam()) {
    wait_until([&] { return renewing_receipt.has_value(); });
    ASSERT_TRUE(renewing_receipt && *renewing_receipt);
    EXPECT_GT((*renewing_receipt)->duplicate_row_count, 0U);
    ASSERT_EQ(cluster->get_checker().get_piece_blocks(batch.front().id).size(), 1U);
  }
  wait_until([&] { return late_receipt.has_value(); });
  EXPECT_EQ(count_entries(EntryType::kRenewKeys), GetParam() ? 1U : 0U);
  EXPECT_EQ(cluster->get_checker().get_piece_blocks(batch.front().id).size(), 2U);
  heal_faults();
}

INSTANTIATE_TEST_SUITE_P(Renewals, RetryAfterTheWindow, testing::Bool());

TEST_F(LongRetries, KeepTheOmissionKeysOfTheirPieces) {
  options.shard_count = options.max_shard_count = 2;
  options.shards_per_group = 1;
  options.replica.retention = 5 * kWindow;
  start_cluster();
  set_merges_paused(true);
  start_load(kNodeA, ShardId(0), 500ms);
  start_load(kNodeA, ShardId(1), 500ms);
  RoutedClient client(*cluster);
  const std::vector<TestPiece> batch = client.make_batch({"a", "b", "c", "d", "e", "f"});
  const ShardRouter router(cluster->get_newest_map());
  std::vector<TestPiece> first_attempt = batch;
  std::erase_if(first_attempt, [&](const TestPiece& piece) {
    return router.select_group(piece.service) != router.select_group(batch.front().service);
  });
  ASSERT_LT(first_attempt.size(), batch.size());
  const auto retry_until_refused = [&](const std::vector<TestPiece>& pieces, Duration duration) -> Status {
    for (const TimePoint end_time = cluster->get_time() + duration; is_running_before(end_time);) {
      if (const auto receipt = cluster->run_call(client.insert_batch(kNodeA, pieces)); !receipt)
        return receipt.get_error();
      cluster->run_for(1s);
    }
    return Ok{};
  };
  ASSERT_TRUE(retry_until_refused(first_attempt, 2 * kWindow));
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, /*shards_per_group=*/2)));
  ASSERT_TRUE(retry_until_refused(batch, 9 * kWindow / 2));
  // The omitting piece has long left the index.
  const ShardRouter grown_router(cluster->get_newest_map());
  const BatchKey key = compute_piece_key(batch.front().id);
  const ShardId shard = grown_router.get_group(0).select_shard(key);
  const FormerGroup source{router.get_group(router.select_group(batch.front().service)), RoutingVersion(1)};
  const auto expect_stored_keys = [&](const std::vector<BatchKey>& keys) {
    FindKeysRequest request;
    for (const BatchKey& stored_key : keys)
      request.lookups.push_back({shard, stored_key, RoutingVersion(2), RoutingVersion(1)});
    const auto results = cluster->run_call(cluster->run_on_node<FindKeysRequest::Reply>(
        kNodeA, [request](NodeProcess& process) { return call_node(*process.network, kNodeA, request); }));
    ASSERT_EQ(results->size(), keys.size());
    for (const KeyLookupResult& result : *results) EXPECT_TRUE(result.position);
  };
  const BatchKey piece_key = grown_router.get_group(0).make_piece_key(key);
  const std::vector<BatchKey> omission_keys = list_omission_keys(piece_key, grown_router, 0, {&source, 1});
  ASSERT_EQ(omission_keys.size(), 2U);
  expect_stored_keys(omission_keys);
  // These lookups renew only the omitting piece, so the source forgets the first attempt.
  for (const TimePoint end_time = cluster->get_time() + 3 * kWindow; cluster->get_time() < end_time;) {
    expect_stored_keys({piece_key});
    cluster->run_for(1s);
  }
  const auto receipt = cluster->run_call(client.insert_batch(kNodeA, batch));
  ASSERT_FALSE(receipt);
  EXPECT_EQ(receipt.get_error().code, ErrorCode::kRetryIncomplete);
  stop_load();
}

}  // namespace
}  // namespace wintrail
