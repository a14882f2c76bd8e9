// See journal/node-wake-ups.md.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class AppendDelay : public Scenario {};

TEST_F(AppendDelay, TheWriterOfOneShardAppendsAtOnce) {
  start_cluster();
  int append_count = 0;
  int delayed_count = 0;
  cluster->intercept_transactions([&](NodeId /*node*/, const Transaction& transaction) {
    append_count += transaction.puts.empty() ? 0 : 1;
    delayed_count += !transaction.puts.empty() && transaction.max_delay > 0s ? 1 : 0;
    return TransactionDelays{};
  });
  start_load(kNodeA, {}, options.replica.part_interval / 4);
  cluster->run_for(20 * options.replica.part_interval);
  stop_load();
  cluster->intercept_transactions({});
  EXPECT_GE(append_count, 10);
  EXPECT_EQ(delayed_count, 0);
}

}  // namespace
}  // namespace wintrail
