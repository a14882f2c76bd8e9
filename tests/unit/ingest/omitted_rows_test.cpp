#include "ingest/omitted_rows.h"

#include <gmock/gmock.h>

namespace wintrail {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Pair;

TEST(OmittedRows, WideningOfAServiceChangesNoBatchOfLostRows) {
  const ShardGroup holder{ShardId(0), 2, {1, 2, 3}};
  const FormerGroup source{{ShardId(1), 1, {4, 5, 6}}, RoutingVersion(1)};
  const std::vector<PossibleOmission> before = {{{holder, RoutingVersion(2)}, source, {7, 8}}};
  const std::vector<PossibleOmission> after = {{{holder, RoutingVersion(2)}, source, {7}},
                                               {{holder, RoutingVersion(3)}, source, {8}}};
  EXPECT_THAT(group_lost_services({}, after), ElementsAre(Pair(_, ElementsAre(7, 8))));
  EXPECT_EQ(group_lost_services({}, after), group_lost_services({}, before));
}

}  // namespace
}  // namespace wintrail
