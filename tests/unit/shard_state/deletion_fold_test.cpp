#include "shard_state/deletion_fold.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"
#include "test_logs.h"

namespace wintrail {
namespace {

bool try_append(LogChain& chain, LogEntry entry) {
  entry.previous = chain.get_state().head;
  if (!validate_entry(chain.get_state(), entry)) return false;
  chain.append_entry(encode_entry(entry), 100);
  return true;
}

// Masks the only row of `part`.
LogEntry make_mask_entry(const LoggedPart& part, DeletionRequest request = {}) {
  return {.type = EntryType::kMaskRows, .deletion = {{std::move(request), {{part.id, part.blocks, 0, 1}}}}};
}

LogEntry make_merge_entry(std::span<const LoggedPart> sources, uint64_t row_count) {
  return {.type = EntryType::kMergeParts, .part = describe_merged_part(sources, PartId(99), {.row_count = row_count})};
}

TEST(DeletionFold, MergeMustLeaveOutExactlyTheMaskedRows) {
  LogChain chain = extend_chain(make_empty_chain(), 3);
  const std::vector<LoggedPart> old_parts = chain.get_state().parts;
  EXPECT_FALSE(try_append(chain, make_merge_entry({old_parts.data(), 1}, 1)));
  ASSERT_TRUE(try_append(chain, make_mask_entry(old_parts[1])));
  EXPECT_FALSE(try_append(chain, make_mask_entry(old_parts[1])));
  const LogEntry completion{.type = EntryType::kCompleteDeletion,
                            .deletion = {{.position = chain.get_state().head.position}}};
  EXPECT_FALSE(try_append(chain, completion));

  EXPECT_FALSE(try_append(chain, make_merge_entry(old_parts, 3)));
  EXPECT_FALSE(try_append(chain, make_merge_entry(chain.get_state().parts, 1)));
  ASSERT_TRUE(try_append(chain, make_merge_entry(chain.get_state().parts, 2)));
  EXPECT_FALSE(try_append(chain, make_mask_entry(old_parts[0])));
  EXPECT_TRUE(is_outdated(chain.get_state(), old_parts[1]));
  EXPECT_FALSE(is_outdated(chain.get_state(), chain.get_state().parts[0]));
  EXPECT_EQ(find_rewritten_position(chain.get_state()), completion.deletion->position);
  EXPECT_TRUE(try_append(chain, completion));
  EXPECT_FALSE(chain.get_state().deletion_log.is_pending());
}

TEST(DeletionFold, ExpiryIsNoRequestAndIsInvalidAfterALaterRetention) {
  LogChain chain = extend_chain(make_empty_chain(), 2);
  const std::vector<LoggedPart> parts = chain.get_state().parts;
  const auto try_expire = [&](const LoggedPart& part) {
    LogEntry entry = make_mask_entry(part);
    entry.retention = {1, 2h, {{"a", 1h}}};
    entry.deletion->expired_tenant_slots = {get_tenant_slot("a")};
    return try_append(chain, entry);
  };
  ASSERT_TRUE(try_expire(parts[0]));
  const DeletionLog& log = chain.get_state().deletion_log;
  EXPECT_TRUE(log.is_pending() && !log.has_pending_request() && log.deletions.empty());
  EXPECT_EQ(log.horizons.size(), 1);
  EXPECT_EQ(log.tenant_mask_positions, (std::map<uint32_t, Position>{{get_tenant_slot("a"), log.last_position}}));
  ASSERT_TRUE(try_append(chain, {.type = EntryType::kSetRetention, .retention = {{1, 2h, {{"a", 3h}}}}}));
  EXPECT_FALSE(try_expire(parts[1]));
  ASSERT_TRUE(try_append(chain, make_merge_entry({chain.get_state().parts.data(), 1}, 0)));
  EXPECT_EQ(find_rewritten_position(chain.get_state()), log.last_position);
}

TEST(DeletionFold, ExpiryCountsForEveryTenantIfTheStateDoesNotNameItsTenants) {
  LogChain chain = extend_chain(make_empty_chain(), 2);
  const auto expire_rows = [&chain](size_t part_index, std::string_view tenant) {
    LogEntry entry = make_mask_entry(chain.get_state().parts[part_index]);
    entry.retention = {1, 2h, {{"a", 1h}, {"b", 1h}}};
    entry.deletion->expired_tenant_slots = {get_tenant_slot(tenant)};
    EXPECT_TRUE(try_append(chain, entry));
    return chain.get_state().head.position;
  };
  const auto get_position = [&chain](std::string_view tenant) {
    return chain.get_state().deletion_log.get_expiry_position(tenant);
  };
  const Position first_position = expire_rows(0, "a");
  EXPECT_EQ(get_position("a"), first_position);
  EXPECT_EQ(get_position("c"), Position(0));

  Checkpoint old_checkpoint{chain.get_epoch(), chain.get_state()};
  old_checkpoint.state.deletion_log.tenant_expiry_positions.clear();
  chain = LogChain(old_checkpoint);
  EXPECT_EQ(get_position("c"), first_position);
  const Position second_position = expire_rows(1, "b");
  EXPECT_EQ(get_position("a"), first_position);
  EXPECT_EQ(get_position("b"), second_position);
}

TEST(DeletionFold, RecordsStayBoundedAndHorizonsCoverEveryLaterMask) {
  SeededRandom random(1);
  LogChain chain = make_empty_chain();
  std::vector<MaskHorizon> masks;
  for (uint64_t id = 0; id < 2 * kMaxLoggedDeletionCount; ++id) {
    // Mostly descending, which is what makes horizons accumulate.
    const auto time_ns = static_cast<int64_t>(random.draw_index(random.draw_bool(0.02) ? 5000 : 3) + 10'000 - (5 * id));
    const BlockNumber block(id + 1);
    LogEntry creation = make_entry(chain, EntryType::kCreatePart, {block, block});
    creation.part.summary.max_timestamp_ns = time_ns;
    ASSERT_TRUE(try_append(chain, creation));
    ASSERT_TRUE(try_append(chain, make_mask_entry(creation.part, {.id = id, .max_time_ns = INT64_MAX})));
    masks.push_back({chain.get_state().head.position, time_ns});

    const DeletionLog& log = chain.get_state().deletion_log;
    ASSERT_LE(log.horizons.size(), 16);
    ASSERT_LE(log.deletions.size(), kMaxLoggedDeletionCount);
    ASSERT_EQ(log.horizons.back(), masks.back());
    for (const MaskHorizon& mask : masks) {
      ASSERT_TRUE(std::ranges::any_of(log.horizons, [&](const MaskHorizon& horizon) {
        return horizon.position >= mask.position && horizon.max_timestamp_ns >= mask.max_timestamp_ns;
      }));
    }
  }
}

}  // namespace
}  // namespace wintrail
