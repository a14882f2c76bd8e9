// A writer that lacks the parts of its deduplication window reads their batch keys from its peers.
#include "replica/parts/part_messages.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr uint64_t kBlockCount = 40;
constexpr uint64_t kKeysPerBlock = 10'000;

class KeyLoading : public Scenario {
 protected:
  // Leaves A with an empty disk, and unable to fetch any part.
  void SetUp() override {
    start_cluster();
    cluster->disable_checks();
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(*count_duplicates(kNodeB, block * kKeysPerBlock, kKeysPerBlock, 1), 0);
    }
    cluster->run_for(5s);
    cluster->intercept_messages([this](const NetworkMessage& message) -> std::optional<Duration> {
      if (message.type == MessageType::kFetchPart) return std::nullopt;
      if (message.type != MessageType::kReadKeys || !message.is_reply) return 0s;
      if (received_bytes + message.bytes.size() > max_received_bytes) return std::nullopt;
      received_bytes += message.bytes.size();
      return delay_per_byte * static_cast<int64_t>(message.bytes.size());
    });
    cluster->replace_disk(kNodeA);
    cluster->start_node(kNodeA);
    cluster->run_for(5s);
  }

  // Inserts `count` pieces, whose ids are `stride` apart.
  Result<uint64_t> count_duplicates(NodeId writer, uint64_t first_index, uint64_t count, uint64_t stride) {
    InsertShardRequest request{.timeout = 20s};
    for (uint64_t index = 0; index < count; ++index) {
      request.batches.push_back(make_insert_request({PieceId(1 + first_index + (index * stride))}));
    }
    const auto outcomes = cluster->run_call(cluster->run_on_node<std::vector<PieceOutcome>>(
        kNodeC, [&](NodeProcess& process) { return call_node(*process.network, writer, request, {.timeout = 30s}); }));
    if (!outcomes) return outcomes.get_error();
    uint64_t duplicate_count = 0;
    for (const PieceOutcome& outcome : *outcomes) {
      if (outcome.error) return *outcome.error;
      duplicate_count += outcome.reply.is_duplicate ? 1 : 0;
    }
    return duplicate_count;
  }

  Result<uint64_t> retry_one_piece_per_block() { return count_duplicates(kNodeA, 0, kBlockCount, kKeysPerBlock); }

  Duration delay_per_byte{};
  uint64_t max_received_bytes = UINT64_MAX;
  uint64_t received_bytes = 0;
};

TEST_F(KeyLoading, WindowMayTakeLongerThanOneCall) {
  delay_per_byte = 1us;
  const auto duplicate_count = retry_one_piece_per_block();
  ASSERT_TRUE(duplicate_count) << duplicate_count.get_error().message;
  EXPECT_EQ(*duplicate_count, kBlockCount);
}

TEST_F(KeyLoading, FailureKeepsTheLoadedKeys) {
  const uint64_t key_bytes = kBlockCount * kKeysPerBlock * encode_value(compute_piece_key(PieceId(100'000))).size();
  max_received_bytes = key_bytes * 2 / 3;
  EXPECT_FALSE(retry_one_piece_per_block());
  received_bytes = 0;
  const auto duplicate_count = retry_one_piece_per_block();
  ASSERT_TRUE(duplicate_count) << duplicate_count.get_error().message;
  EXPECT_EQ(*duplicate_count, kBlockCount);
}

using KeyExpiry = Scenario;

TEST_F(KeyExpiry, InsertUnderAFastClockDoesNotKeepLaterKeysInTheIndex) {
  options.replica.deduplication_blocks = 4;
  options.replica.deduplication_time = 10s;
  start_cluster();
  cluster->set_wall_clock_offset(kNodeA, std::chrono::days(40));
  const TestPiece first_piece = cluster->make_piece();
  insert_piece(kNodeA, first_piece);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  const TestPiece second_piece = cluster->make_piece();
  insert_piece(kNodeA, second_piece);
  insert_pieces(kNodeA, 6);
  EXPECT_TRUE(try_insert(kNodeA, first_piece)->front().is_duplicate);
  cluster->run_for(20s);
  insert_pieces(kNodeA, 1);
  EXPECT_FALSE(try_insert(kNodeA, second_piece)->front().is_duplicate);
}

}  // namespace
}  // namespace wintrail
