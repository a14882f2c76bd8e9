#include <gtest/gtest.h>

#include <map>

#include "common/checksum.h"
#include "shard_state/key_index.h"
#include "shard_state/merge_policy.h"
#include "shard_state/seal_policy.h"
#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

// Inserts a part each second, and applies every selected merge at once.
struct MergeModel {
  void insert_parts(uint64_t count, uint64_t byte_count) {
    for (uint64_t index = 0; index < count; ++index) {
      const BlockNumber block(++second);
      parts.push_back({{}, {.byte_count = byte_count}, {block, block}, 0, second * kSecondNs, second * kSecondNs});
      max_part_count = std::max(max_part_count, parts.size());
      apply_merges();
    }
  }

  void apply_merges() {
    while (true) {
      const auto runs = select_merges(parts, policy, {max_time_span, second * kSecondNs + idle_ns, shard});
      if (runs.empty()) return;
      PartSummary summary;
      for (const LoggedPart& source : runs[0]) summary.byte_count += source.summary.byte_count;
      merged_bytes += summary.byte_count;
      merge_seconds.push_back(second);
      const auto first = parts.begin() + (runs[0].data() - parts.data());
      *first = describe_merged_part(runs[0], {}, summary);
      parts.erase(first + 1, first + std::ssize(runs[0]));
    }
  }

  MergePolicy policy;
  Duration max_time_span = std::chrono::days(4);
  std::vector<LoggedPart> parts;
  int64_t second = 0;
  size_t max_part_count = 0;
  uint64_t merged_bytes = 0;
  ShardId shard;
  int64_t idle_ns = 0;
  std::vector<int64_t> merge_seconds;
};

TEST(MergePolicy, KeepsFewPartsAndRewritesEachByteAtMostThreeTimes) {
  MergeModel model;
  model.insert_parts(20'000, 10'000);
  EXPECT_LT(model.max_part_count, 3 * model.policy.fan_in);
  EXPECT_LE(model.merged_bytes, 3 * 20'000 * 10'000);
}

TEST(MergePolicy, RespectsTheSizeAndTimeLimits) {
  MergeModel large;
  large.insert_parts(2'000, 20'000'000);
  for (const LoggedPart& part : large.parts) EXPECT_LE(part.summary.byte_count, large.policy.max_part_bytes);
  MergeModel brief{.max_time_span = 10s};
  brief.insert_parts(500, 100);
  EXPECT_LT(brief.parts.size(), 100);
  for (const LoggedPart& part : brief.parts)
    EXPECT_LE(part.max_insert_time_ns - part.min_insert_time_ns, 10 * kSecondNs);
}

TEST(MergePolicy, TimeLimitCoversAPartFromTheFutureInsideARun) {
  std::vector<LoggedPart> parts;
  for (const int64_t time_ns : {1, 2, 3, 4, 1000, 5, 6, 7}) {
    const BlockNumber block(parts.size() + 1);
    parts.push_back({{}, {.byte_count = 1}, {block, block}, 0, time_ns, time_ns});
  }
  for (const int64_t now_ns : {int64_t{8}, 100 * kSecondNs}) {
    for (const size_t offset : {0, 4}) {
      for (const auto run : select_merges(std::span(parts).subspan(offset), {.fan_in = 4}, {Duration(100), now_ns})) {
        const LoggedPart merged = describe_merged_part(run, {}, {});
        EXPECT_LE(merged.max_insert_time_ns - merged.min_insert_time_ns, 100);
      }
    }
  }
}

TEST(MergePolicy, MergesAShortRunOnlyOnceTheShardIsIdle) {
  MergeModel model;
  model.insert_parts(5, 100);
  EXPECT_EQ(model.parts.size(), 5);
  model.second += 10;
  model.apply_merges();
  EXPECT_EQ(model.parts.size(), 1);
}

TEST(MergePolicy, EqualShardsMergeAtDifferentTimesAlsoAfterACommonPause) {
  constexpr uint32_t kShardCount = 96;
  std::map<int64_t, int> merge_counts;
  for (ShardId shard; shard.value < kShardCount; shard = shard + 1) {
    MergeModel model{.shard = shard};
    model.insert_parts(100, 10'000);
    model.idle_ns = 60 * kSecondNs;
    model.apply_merges();
    model.idle_ns = 0;
    model.merge_seconds.clear();
    model.insert_parts(3'000, 10'000);
    for (const int64_t second : model.merge_seconds) ++merge_counts[second];
    EXPECT_NEAR(model.merge_seconds.size(), 3'000.0 / model.policy.fan_in, 4);
  }
  for (const auto& [second, count] : merge_counts) EXPECT_LE(count, kShardCount / 10) << "in second " << second;
}

TEST(MergePolicy, PacesTheTransferOfARecentResultOnly) {
  const auto get_transfer_time = [](uint64_t block_count, uint64_t byte_count, uint64_t later_block_count) {
    const LoggedPart part{{},
                          {.byte_count = byte_count},
                          {BlockNumber(1), BlockNumber(block_count)},
                          1,
                          0,
                          static_cast<int64_t>(block_count) * kSecondNs};
    return select_transfer_time(part, BlockNumber(block_count + later_block_count));
  };
  EXPECT_EQ(get_transfer_time(48, 100'000'000, 2), 6s);
  EXPECT_EQ(get_transfer_time(48, 8'000'000, 2), 1s);
  EXPECT_EQ(get_transfer_time(1'500, 1'000'000'000, 60), 40s);
  EXPECT_EQ(get_transfer_time(48, 100'000'000, 25), 0s);
}

TEST(SealPolicy, SealsEarlyOnlyForWaitingSendersAndFewParts) {
  const TimePoint start_time(1h);
  const auto get_seal_delay = [&](uint64_t byte_count, bool is_resent, bool is_sender_waiting, size_t part_count) {
    SealPolicy policy(1s);
    policy.record_piece({start_time, start_time, 1});
    policy.record_seal(start_time);
    EXPECT_EQ(policy.get_seal_time(part_count, true), kNoDeadline);
    policy.record_piece({start_time + 10ms, start_time + 1s, byte_count, is_resent, is_sender_waiting});
    return policy.get_seal_time(part_count, true) - start_time;
  };
  EXPECT_EQ(get_seal_delay(1, false, false, 0), 1s);
  EXPECT_EQ(get_seal_delay(1, false, true, 0), 100ms);
  EXPECT_EQ(get_seal_delay(1, true, false, 0), 100ms);
  EXPECT_EQ(get_seal_delay(kFullBufferBytes, false, false, 0), 10ms);
  EXPECT_EQ(get_seal_delay(1, false, true, kNoEarlySealPartCount), 1s);
  EXPECT_GT(get_seal_delay(1, false, false, kSlowSealPartCount), 1s);
}

TEST(SealPolicy, WaitingSendersOfABusyShardCauseNoEarlySeal) {
  for (const bool are_all_waiting : {false, true}) {
    SealPolicy policy(1s);
    TimePoint now(1h);
    for (int index = 0; index < 100; ++index, now += 10ms)
      policy.record_piece({now, now + 1s, 1, false, are_all_waiting});
    policy.record_seal(now);
    policy.record_piece({now, now + 1s, 1, false, true});
    EXPECT_EQ(policy.get_seal_time(0, true), now + 1s);
    // Only this sender is left.
    policy.record_seal(now += 1s);
    policy.record_piece({now - 10ms, now + 1s, 1, false, true});
    EXPECT_EQ(policy.get_seal_time(0, true), now + 100ms);
  }
}

TEST(SealPolicy, PieceThatHasMissedItsSealGetsAnEarlyOneFromTheBudget) {
  const TimePoint now(1h);
  SealPolicy policy(1s);
  policy.record_piece({now, now, 1});
  policy.record_seal(now);
  policy.record_piece({.time = now + 10ms, .regular_seal_time = now + 1s, .byte_count = 1, .age = 150ms});
  EXPECT_EQ(policy.get_seal_time(0, true), now + 1s);
  policy.record_piece({.time = now + 20ms, .regular_seal_time = now + 1s, .byte_count = 1, .age = 700ms});
  EXPECT_EQ(policy.get_seal_time(0, true), now + 100ms);
  EXPECT_EQ(policy.get_seal_time(0, false), now + 1s);
}

TEST(SealPolicy, ResentPiecesGetABurstOfImmediateSealsAndThenFew) {
  SealPolicy policy(1s);
  const TimePoint start_time(1h);
  std::vector<Duration> seal_times;
  for (Duration time = 0s; time < 30s; time += 10ms) {
    const TimePoint now = start_time + time;
    policy.record_piece({now, start_time + floor<std::chrono::seconds>(time) + 1s, 1, /*is_resent=*/true});
    if (policy.get_seal_time(0, false) > now) continue;
    policy.record_seal(now);
    seal_times.push_back(time);
  }
  EXPECT_EQ(seal_times.at(9), 900ms);
  EXPECT_LT(seal_times.size(), 60);
}

TEST(EarlySealBudget, GivesAllNodesTogetherFifteenSealsASecond) {
  for (const size_t node_count : {1, 3, 60}) {
    EarlySealBudget budget;
    size_t seal_count = 0;
    for (TimePoint now(1h); now < TimePoint(1h + 110s); now += 1ms) {
      if (!budget.has_token(now)) continue;
      budget.take_token(now, node_count);
      seal_count += now >= TimePoint(1h + 10s) ? node_count : 0;
    }
    EXPECT_NEAR(seal_count, 1500, 60) << node_count << " nodes";
  }
}

TEST(SealSchedule, AllNodesSealWithinThreeFlushPeriods) {
  const SealSchedule schedule(1s, select_seal_phases(/*has_newest_format=*/true));
  std::map<Duration, int> writer_counts;
  // The first of three nodes on each machine.
  for (NodeId node; node.value < 180; node = node + 3) ++writer_counts[schedule.get_seal_delay(0, node)];
  EXPECT_EQ(writer_counts, (std::map<Duration, int>{{25ms, 15}, {75ms, 15}, {125ms, 15}, {175ms, 15}}));
}

TEST(SealSchedule, NodesSealInTurnBesideThePreviousRelease) {
  const SealSchedule schedule(1s, select_seal_phases(/*has_newest_format=*/false));
  EXPECT_EQ(schedule.get_seal_delay(0, NodeId(5)), 775ms);
  for (const int64_t now_ns : {int64_t{-7}, int64_t{0}, int64_t{1'800'000'000'123'456'789}}) {
    std::set<Duration> delays;
    for (NodeId node; node.value < 20; node = node + 1) {
      const Duration delay = schedule.get_seal_delay(now_ns, node);
      EXPECT_TRUE(delay > 0s && delay <= 1s);
      EXPECT_EQ(schedule.get_seal_delay(now_ns + delay.count(), node), 1s);
      EXPECT_EQ(schedule.get_flush_delay(now_ns + delay.count()), 25ms);
      delays.insert(delay);
    }
    EXPECT_EQ(delays.size(), 20);
  }
}

TEST(SealSchedule, GatewaysFlushInTurnAndAgainJustBeforeTheSeal) {
  const SealSchedule schedule(1s, SealPhases::kAdjacent);
  for (NodeId writer; writer.value < 20; writer = writer + 1) {
    for (NodeId gateway; gateway.value < 6; gateway = gateway + 1) {
      int64_t now_ns = schedule.get_seal_delay(0, writer).count();
      const Duration early_lead = 125ms + (50ms * ((gateway.value + (writer.value / 4)) % 3));
      for (const Duration expected_lead : {early_lead, Duration(25ms), early_lead}) {
        now_ns += schedule.get_sparse_flush_delay(now_ns, gateway, writer).count();
        EXPECT_EQ(schedule.get_seal_delay(now_ns, writer), expected_lead);
      }
    }
  }
}

TEST(KeyIndex, KeepsTheLatestBlockOfAKeyAcrossThe32BitBoundary) {
  const BlockNumber early_block(UINT32_MAX);
  const std::vector<BatchKey> keys = {{1, 2, 3}, {4, 5, 6}};
  KeyIndex index;
  index.add_keys(early_block, keys);
  index.add_keys(early_block + 5, std::span(keys).first(1));
  EXPECT_EQ(index.find_block(keys[0]), early_block + 5);
  EXPECT_EQ(index.find_block(keys[1]), early_block);
  index.expire_keys(early_block + 1);
  EXPECT_EQ(index.find_block(keys[0]), early_block + 5);
  EXPECT_EQ(index.find_block(keys[1]), std::nullopt);
}

TEST(KeyIndex, FindsExactlyTheKeysOfAMovingWindowInFifteenBytesEach) {
  constexpr uint64_t kWindowBlockCount = 1000;
  constexpr uint64_t kKeysPerBlock = 1000;
  const auto make_key = [](uint64_t block, uint64_t index) {
    return compute_batch_key("", fmt::to_string((block * kKeysPerBlock) + index));
  };
  const auto index = std::make_unique<KeyIndex>();
  for (BlockNumber block(1); block.value <= 2 * kWindowBlockCount; block = block + 1) {
    std::vector<BatchKey> keys(kKeysPerBlock);
    for (uint64_t key_index = 0; key_index < keys.size(); ++key_index)
      keys[key_index] = make_key(block.value, key_index);
    index->add_keys(block, keys);
    index->expire_keys(block + 1 - kWindowBlockCount);
    index->compact_tables();
  }
  EXPECT_LE(index->count_bytes(), 15 * kWindowBlockCount * kKeysPerBlock);
  for (uint64_t block = 1; block <= (2 * kWindowBlockCount) + 10; ++block) {
    const bool is_kept = block > kWindowBlockCount && block <= 2 * kWindowBlockCount;
    for (uint64_t key_index = block % 10; key_index < kKeysPerBlock; key_index += 10) {
      ASSERT_EQ(index->find_block(make_key(block, key_index)),
                is_kept ? std::optional(BlockNumber(block)) : std::nullopt);
    }
  }
}

}  // namespace
}  // namespace wintrail
