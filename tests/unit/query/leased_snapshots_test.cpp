#include "query/shard/leased_snapshots.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

Task<bool> is_first_shard(ShardId shard) { co_return shard == ShardId(0); }

TEST(LeasedSnapshotsTest, ReleasesTheSnapshotOfAReplacedReplica) {
  SimulatedRuntime runtime(1);
  LeasedSnapshots leases(runtime, is_first_shard);
  const auto lease_snapshot = [&](ShardId shard) -> std::weak_ptr<const Snapshot> {
    return leases.select_snapshot(1, std::make_shared<const Snapshot>(Snapshot{.shard = shard}), {}, 10min);
  };
  const auto kept = lease_snapshot(ShardId(0));
  const auto replaced = lease_snapshot(ShardId(1));
  runtime.run_for(6s);
  EXPECT_FALSE(kept.expired());
  EXPECT_TRUE(replaced.expired());
}

}  // namespace
}  // namespace wintrail
