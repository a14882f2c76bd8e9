// The pieces of one flush share a row batch, and still get outcomes of their own.
#include <gmock/gmock.h>

#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::ElementsAre;

class SharedBatch : public Scenario {
 protected:
  SharedBatch() { options.node_count = 4; }

  // The simulator sends a piece with an even key by itself.
  TestPiece make_ordinary_piece(size_t message_bytes = 8, uint64_t service_hash = 0) {
    while (true) {
      TestPiece piece = cluster->make_piece({});
      piece.message_bytes = message_bytes;
      piece.service_hash = service_hash;
      if (compute_piece_key(piece.id).low % 2 == 1) return piece;
    }
  }

  // Returns each piece's result. piece_counts gets the number of pieces in each ShardBatch that is sent.
  std::vector<InsertReplies> insert_together(const std::vector<TestPiece>& pieces) {
    piece_counts.clear();
    cluster->intercept_messages([this](const NetworkMessage& message) {
      if (message.type != MessageType::kInsertPieces || message.is_reply) return 0s;
      for (const ShardBatch& batch : decode_value<InsertPiecesRequest>(message.bytes).batches)
        piece_counts.push_back(batch.count_pieces());
      return 0s;
    });
    std::vector<PendingInsert> inserts;
    inserts.reserve(pieces.size());
    for (const TestPiece& piece : pieces) inserts.push_back(start_insert(cluster->insert_batch(kNodeD, {piece})));
    std::vector<InsertReplies> results;
    results.reserve(pieces.size());
    for (const PendingInsert& insert : inserts) {
      if (results.emplace_back(wait_for_insert(insert))) acknowledged_pieces[{}].insert(pieces[results.size() - 1].id);
    }
    cluster->intercept_messages({});
    return results;
  }

  std::vector<size_t> piece_counts;
};

TEST_F(SharedBatch, StoresOnlyItsNewPieces) {
  start_cluster();
  const TestPiece stored = make_ordinary_piece();
  const TestPiece repeated = make_ordinary_piece();
  insert_together({stored});
  std::vector<bool> duplicate_flags;
  for (const InsertReplies& replies : insert_together({repeated, stored, make_ordinary_piece(), repeated}))
    duplicate_flags.push_back(replies->front().is_duplicate);
  EXPECT_THAT(piece_counts, ElementsAre(4));
  EXPECT_THAT(duplicate_flags, ElementsAre(false, true, false, true));
  expect_convergence();
}

TEST_F(SharedBatch, InAFullBufferLosesOnlyPiecesOfItsGreedyService) {
  options.replica.insert_buffer_bytes = 60'000;
  start_cluster();
  delay_appends(kNodeA, {.request = 400ms});
  // An empty buffer takes any batch.
  const PendingInsert first_insert = start_insert(cluster->insert_batch(NodeId(1), {make_ordinary_piece(20'000, 3)}));
  cluster->run_for(100ms);
  const PendingInsert overdraft = start_insert(cluster->insert_batch(NodeId(1), {make_ordinary_piece(40'000, 4)}));
  cluster->run_for(100ms);
  std::vector<TestPiece> pieces(20);
  for (TestPiece& piece : pieces) piece = make_ordinary_piece(2'000, 1);
  pieces.push_back(make_ordinary_piece(8, 2));
  const std::vector<InsertReplies> results = insert_together(pieces);
  EXPECT_THAT(piece_counts, ElementsAre(21));
  EXPECT_TRUE(results[20]);
  ASSERT_FALSE(results[19]);
  EXPECT_EQ(results[19].get_error().code, ErrorCode::kOverloaded);
  EXPECT_FALSE(results[19].get_error().is_outcome_unknown);
}

}  // namespace
}  // namespace wintrail
