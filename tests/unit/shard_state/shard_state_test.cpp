#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "common/encoding.h"
#include "test_logs.h"

namespace wintrail {
namespace {

bool try_append(LogChain& chain, const LogEntry& entry) {
  if (!validate_entry(chain.get_state(), entry)) return false;
  chain.append_entry(encode_entry(entry), 100);
  return true;
}

bool try_append(LogChain& chain, EntryType type, uint64_t first, uint64_t last) {
  return try_append(chain, make_entry(chain, type, make_range(first, last)));
}

bool try_change(LogChain& chain, ReplicaSet replicas, uint64_t map_version) {
  return try_append(chain,
                    {chain.get_state().head, 0, EntryType::kChangeReplicas, {}, std::move(replicas), map_version});
}

TEST(ShardState, ValidEntriesKeepAnExactCover) {
  EXPECT_TRUE(rc::check([] {
    LogChain chain = extend_chain(make_empty_chain(), 8);
    for (int step = 0; step < 300; ++step) {
      const auto type = *rc::gen::element(EntryType::kCreatePart, EntryType::kMergeParts, EntryType::kDropRange);
      const auto draw_block =
          rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, chain.get_state().blocks.last.value + 3));
      try_append(chain, type, *draw_block, *draw_block);
      BlockNumber next_block = chain.get_state().blocks.first;
      for (const LoggedPart& part : chain.get_state().parts) {
        RC_ASSERT(part.blocks.first == next_block && !part.blocks.empty());
        next_block = part.blocks.last + 1;
      }
      RC_ASSERT(next_block == chain.get_state().blocks.last + 1);
    }
    RC_ASSERT(LogChain(decode_value<Checkpoint>(encode_value(chain.make_checkpoint()))).get_state() ==
              chain.get_state());
  }));
}

TEST(ShardState, MergesAndDropsMustFallOnPartBoundaries) {
  LogChain chain = extend_chain(make_empty_chain(), 6);
  EXPECT_TRUE(try_append(chain, EntryType::kMergeParts, 2, 4));
  EXPECT_FALSE(try_append(chain, EntryType::kMergeParts, 2, 4));
  EXPECT_FALSE(try_append(chain, EntryType::kMergeParts, 4, 6));
  EXPECT_FALSE(try_append(chain, EntryType::kMergeParts, 5, 7));
  EXPECT_FALSE(try_append(chain, EntryType::kDropRange, 1, 3));
  EXPECT_FALSE(try_append(chain, EntryType::kDropRange, 2, 4));
  EXPECT_TRUE(try_append(chain, EntryType::kDropRange, 1, 4));
  EXPECT_EQ(chain.get_state().blocks, make_range(5, 6));
}

TEST(ShardState, MergeMustKeepTheRowCount) {
  LogChain chain = extend_chain(make_empty_chain(), 2);
  LogEntry entry = make_entry(chain, EntryType::kMergeParts, make_range(1, 2));
  --entry.part.summary.row_count;
  EXPECT_FALSE(try_append(chain, entry));
}

TEST(ShardState, ChangeReplacesOneReplicaAndBlocksOtherEntriesUntilCompleted) {
  LogChain chain = make_empty_chain();
  EXPECT_FALSE(try_change(chain, make_replicas({0, 3, 4}), 2));
  EXPECT_TRUE(try_change(chain, make_replicas({0, 1, 3}), 2));
  EXPECT_FALSE(try_append(chain, EntryType::kCreatePart, 1, 1));
  EXPECT_FALSE(try_change(chain, make_replicas({0, 1, 4}), 3));
  EXPECT_TRUE(try_change(chain, make_replicas({0, 1, 3}), 0));
  EXPECT_TRUE(try_append(chain, EntryType::kCreatePart, 1, 1));
  EXPECT_FALSE(try_change(chain, make_replicas({0, 1, 2}), 1));
}

TEST(LogEntry, RejectsAnEmptyEntryAndANewerFormat) {
  std::string bytes = encode_entry({}).bytes;
  ++bytes[0];
  EXPECT_EQ(capture_failure([&] { decode_entry(bytes); }).get_error().code, ErrorCode::kUnsupported);
  EXPECT_EQ(capture_failure([] { decode_entry(""); }).get_error().code, ErrorCode::kCorrupt);
}

TEST(LogChain, RelatesPointsByPositionAndHash) {
  const LogChain old_chain = extend_chain(make_empty_chain(), 2);
  const LogChain base = extend_chain(old_chain, 4);
  const LogChain chain = extend_chain(base, 2, 1, /*kept_entry_count=*/3);
  EXPECT_EQ(chain.relate_point(base.get_state().head), ChainRelation::kContained);
  EXPECT_EQ(chain.relate_point(old_chain.get_state().head), ChainRelation::kTooOld);
  EXPECT_EQ(chain.relate_point(extend_chain(base, 2, 2).get_state().head), ChainRelation::kForked);
  EXPECT_EQ(base.relate_point(chain.get_state().head), ChainRelation::kAhead);
  EXPECT_EQ(chain.copy_entries_after(Position(5), 10).size(), 3);
  EXPECT_TRUE(chain.copy_entries_after(Position(4), 10).empty());
}

TEST(LogChain, FindsThePositionOfAPrefixOfBlocksOnlySinceTheLastDrop) {
  LogChain chain = extend_chain(make_empty_chain(), 3);
  try_append(chain, EntryType::kMergeParts, 1, 2);
  chain = extend_chain(chain, 1);
  EXPECT_EQ(chain.find_position_of_blocks(BlockNumber(3)), Position(4));
  try_append(chain, EntryType::kDropRange, 1, 2);
  EXPECT_EQ(chain.find_position_of_blocks(BlockNumber(3)), std::nullopt);
}

TEST(LogChain, RejectsACheckpointWithABrokenHashChain) {
  Checkpoint checkpoint = extend_chain(make_empty_chain(), 3).make_checkpoint();
  checkpoint.recent_entries.erase(checkpoint.recent_entries.begin() + 1);
  EXPECT_THROW(LogChain{checkpoint}, Failure);
}

}  // namespace
}  // namespace wintrail
