#include "shard_state/received_fold.h"

#include <gtest/gtest.h>

#include "unit/shard_state/test_logs.h"

namespace wintrail {
namespace {

constexpr size_t kMaxNameBytes = 64 << 10;

ReceivedByTenant make_totals(size_t first_index, size_t count, ReceivedTotals totals = {100, 1}) {
  ReceivedByTenant tenants;
  for (size_t index = first_index; index < first_index + count; ++index)
    tenants[fmt::format("{:0150}", index)] = totals;
  return tenants;
}

// Returns the size of the largest entry that it took.
size_t append_block(LogChain& chain, const ReceivedByTenant& totals, bool has_tenant_indexes = true) {
  size_t max_byte_count = 0;
  for (const BlockNumber block = chain.get_state().blocks.last + 1; chain.get_state().blocks.last < block;) {
    LogEntry entry = make_entry(chain, EntryType::kCreatePart, {block, block});
    set_received(entry, chain.get_state(), totals, has_tenant_indexes);
    entry = split_new_tenants(entry, kMaxNameBytes).value_or(entry);
    entry.previous = chain.get_state().head;
    validate_entry(chain.get_state(), entry).throw_if_error();
    const std::string bytes = encode_entry(entry).bytes;
    max_byte_count = std::max(max_byte_count, bytes.size());
    chain.append_entry(decode_entry(bytes), 100);
  }
  return max_byte_count;
}

TEST(ReceivedFold, NamesEachTenantOnceAndCountsThousandsInOneBlock) {
  LogChain chain = make_empty_chain();
  EXPECT_LT(append_block(chain, make_totals(0, 5000)), 2 * kMaxNameBytes);
  EXPECT_LT(append_block(chain, make_totals(0, 5000)), 4 * 5000);
  EXPECT_EQ(sum_received(chain.get_state()), make_totals(0, 5000, {200, 2}));
  EXPECT_LT(append_block(chain, make_totals(4000, 10)), 200);
  EXPECT_EQ(get_received(chain.get_state(), chain.get_recent_entries().back().entry), make_totals(4000, 10));
}

TEST(ReceivedFold, AddsEntriesOfBothFormats) {
  LogChain chain = make_empty_chain();
  for (const bool has_tenant_indexes : {false, true, false, true})
    append_block(chain, make_totals(0, 3), has_tenant_indexes);
  EXPECT_EQ(sum_received(chain.get_state()), make_totals(0, 3, {400, 4}));
}

TEST(ReceivedFold, CountsTenantsBeyondTheLimitTogether) {
  LogChain chain = make_empty_chain();
  for (int round = 0; round < 2; ++round) append_block(chain, make_totals(0, kMaxTenantsPerShard + 5));
  ReceivedByTenant expected = make_totals(0, kMaxTenantsPerShard, {200, 2});
  expected[std::string(kOtherTenants)] = {1000, 10};
  EXPECT_EQ(sum_received(chain.get_state()), expected);
}

TEST(ReceivedFold, RefusesAnUnknownIndexAndTruncatedIncrements) {
  LogChain chain = make_empty_chain();
  append_block(chain, make_totals(0, 2));
  LogEntry entry = make_entry(chain, EntryType::kCreatePart, make_range(2, 2));
  for (const auto& [increments, is_valid] : {std::pair("\1\1\1", true), {"\2\1\1", false}, {"\1\1", false}}) {
    entry.received_change.increments = increments;
    EXPECT_EQ(static_cast<bool>(validate_entry(chain.get_state(), entry)), is_valid);
  }
}

}  // namespace
}  // namespace wintrail
