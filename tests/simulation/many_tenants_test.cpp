// The log and its transfers stay small with many tenants, and usage stays exact.
#include <gmock/gmock.h>

#include "replica/usage/usage_messages.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

class ManyTenants : public Scenario {
 protected:
  void start_unchecked_cluster() {
    start_cluster();
    cluster->disable_checks();
  }

  // One piece for each tenant, all at once.
  void insert_block(NodeId writer, size_t tenant_count) {
    std::vector<PendingInsert> inserts;
    for (size_t index = 0; index < tenant_count; ++index) {
      const std::string tenant = fmt::format("{:0150}", index);
      TestPiece piece = cluster->make_piece();
      piece.service = make_service_key(tenant, "api");
      const PieceUsage usage = get_piece_usage(piece.id);
      expected_totals[tenant] += {usage.received_byte_count, usage.line_count};
      inserts.push_back(start_insert(cluster->insert_at_writer(writer, piece)));
    }
    for (const PendingInsert& insert : inserts) ASSERT_TRUE(wait_for_insert(insert));
  }

  Result<UsageByTenant> read_usage(NodeId node) {
    return cluster->run_call(cluster->run_on_node<UsageByTenant>(node, [](NodeProcess& process) {
      return call_node(*process.network, process.node, ShardUsageRequest{}, kUsageCallOptions);
    }));
  }

  void expect_exact_usage(NodeId node) {
    const auto usage = read_usage(node);
    ASSERT_TRUE(usage) << usage.get_error().message;
    ASSERT_EQ(usage->size(), expected_totals.size());
    for (const auto& [tenant, totals] : expected_totals) {
      ASSERT_EQ(usage->at(tenant).received, totals) << tenant;
      ASSERT_EQ(usage->at(tenant).stored.line_count, totals.line_count) << tenant;
    }
  }

  // Drops each message of the log that exceeds `max_byte_count`, as if it had timed out, and some pages.
  void limit_log_messages(size_t max_byte_count) {
    cluster->intercept_messages([max_byte_count, page_count = 0](const NetworkMessage& message) mutable {
      const bool is_page = message.type == MessageType::kReadReplyPage;
      const bool has_log = is_page || message.type == MessageType::kSyncLog ||
                           message.type == MessageType::kReadCheckpoint || message.type == MessageType::kFenceLog;
      const bool is_lost = has_log && (message.bytes.size() > max_byte_count || (is_page && ++page_count % 15 == 0));
      return is_lost ? std::nullopt : std::optional<Duration>(0s);
    });
  }

  void wait_until_active(NodeId node) {
    wait_until([&] { return get_status(node).accepts_inserts && get_status(node).pending_part_count == 0; }, 60s);
  }

  ReceivedByTenant expected_totals;
};

TEST_F(ManyTenants, BlockWithThousandsOfNewTenantsCountsEach) {
  start_unchecked_cluster();
  insert_block(kNodeA, 3000);
  EXPECT_GT(count_entries(EntryType::kAddTenants), 0);
  expect_exact_usage(kNodeB);
}

TEST_F(ManyTenants, StoreKeepsABoundedNumberOfBytes) {
  options.replica.log_bytes_per_entry = 20;
  start_unchecked_cluster();
  for (int block = 0; block < 150; ++block) insert_block(kNodeA, 100);
  size_t byte_count = 0;
  for (const auto& [key, value] : cluster->get_store().get_image()) byte_count += value.size();
  EXPECT_LT(byte_count, 1500 * options.replica.log_bytes_per_entry);
  expect_exact_usage(kNodeB);
}

TEST_F(ManyTenants, ReplicaCatchesUpFromPeersInSmallMessages) {
  options.replica.log_message_bytes = 1000;
  start_unchecked_cluster();
  cluster->kill_node(kNodeC);
  for (int block = 0; block < 40; ++block) insert_block(kNodeA, 50);
  limit_log_messages(5000);
  cluster->get_store().cut_off_node(kNodeC);
  cluster->start_node(kNodeC);
  wait_until([&] {
    return cluster->get_replica_status(kNodeC) && get_status(kNodeC).log_position == get_status(kNodeA).log_position;
  });
}

TEST_F(ManyTenants, RebuildAndRestoreReadCheckpointsInPages) {
  options.replica.log_message_bytes = 1000;
  options.replica.log_retention_entries = 8;
  start_unchecked_cluster();
  for (int block = 0; block < 20; ++block) insert_block(kNodeA, 300);
  limit_log_messages(5000);
  cluster->replace_disk(kNodeC);
  cluster->start_node(kNodeC);
  cluster->run_for(5s);
  wait_until_active(kNodeC);
  cluster->roll_back_store({});
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  wait_until_active(kNodeA);
  insert_block(kNodeA, 300);
  expect_exact_usage(kNodeC);
}

TEST_F(ManyTenants, ReturningCopyOfALostPartCountsNothing) {
  start_unchecked_cluster();
  insert_block(kNodeA, 3);
  cluster->run_for(2s);
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_block(kNodeA, 3);
  cluster->run_for(5s);
  cluster->kill_node(kNodeA);
  cluster->replace_disk(kNodeB);
  heal_faults();
  cluster->kill_node(kNodeA);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  wait_until([&] { return count_entries(EntryType::kReplaceLostPart) > 0; }, 5min);
  cluster->start_node(kNodeA);
  cluster->run_for(60s);
  expect_exact_usage(kNodeC);
}

class ReturningTenants : public ManyTenants {
 protected:
  // Gives up a history of 13 blocks, whose holder then returns. The lines of the first have an unusual size. Returns
  // the bytes that the cluster then counts too few.
  int64_t count_missing_bytes() {
    start_unchecked_cluster();
    insert_block(kNodeA, 3);
    cluster->run_for(5s);
    const StoreImage old_store = cluster->get_store().get_image();
    cluster->kill_node(kNodeA);
    insert_large_piece(kNodeC);
    for (int block = 0; block < 12; ++block) insert_block(kNodeC, 5);
    cluster->kill_node(kNodeC);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store(old_store);
    for (const NodeId node : {kNodeA, kNodeB}) cluster->start_node(node);
    cluster->run_for(15s);
    cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})).throw_if_error();
    cluster->run_for(10s);
    cluster->start_node(kNodeC);
    cluster->run_for(60s);
    UsageByTenant usage = *read_usage(kNodeA);
    int64_t byte_count = 0;
    for (const auto& [tenant, totals] : expected_totals) {
      EXPECT_EQ(usage[tenant].received.line_count, totals.line_count);
      byte_count += static_cast<int64_t>(totals.byte_count - usage[tenant].received.byte_count);
    }
    return byte_count;
  }

  void insert_large_piece(NodeId writer) {
    TestPiece piece = cluster->make_piece();
    piece.service = make_service_key("large", "api");
    ShardBatch batch = make_insert_request(piece);
    batch.usage.received_byte_count = 100'001;
    expected_totals["large"] += {batch.usage.received_byte_count, batch.usage.line_count};
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<InsertPieceReply>(
        writer, [&](NodeProcess& process) { return insert_one_piece(*process.host, batch); })));
  }
};

TEST_F(ReturningTenants, BlocksOfAGivenUpHistoryCountOnce) { EXPECT_EQ(count_missing_bytes(), 0); }

TEST_F(ReturningTenants, BlockWhoseEntryWasTrimmedCountsItsOwnBytes) {
  options.replica.log_retention_entries = 8;
  const int64_t missing_byte_count = count_missing_bytes();
  EXPECT_KNOWN_BUG(EXPECT_EQ(missing_byte_count, 0), "missing_byte_count");
}

}  // namespace
}  // namespace wintrail
