#include <gtest/gtest.h>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

// With the third service in the time range, each service is looked up by itself. Without it, one match has both.
TEST(CountCacheTest, KeyHasEveryRunThatWasCounted) {
  const std::string query = R"({service=~"api|db"} |~ any_field(`\b20270110\b`, service, level))"
                            R"( or any_field(`(?:\x1b\[[0-9]?[0-9]m|\\u00[01][0-9a-f])20270110\b`, service, level))";
  for (const bool is_short_first : {false, true}) {
    TestShard shard;
    shard.insert_rows({{1, "job-20270110", "", "started"},
                       {100, "api", "", "deployed build 20270110"},
                       {100, "db", "", "deployed build 20270110"}});
    for (const bool is_short : {is_short_first, !is_short_first}) {
      const Duration range(is_short ? 20 : 200);
      const CountScan scan{.query = query, .time_range = {111 - range.count(), 110}, .step = range, .range = range};
      EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan));
    }
  }
}

}  // namespace
}  // namespace wintrail
