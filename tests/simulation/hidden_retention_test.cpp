// A rollback of the store hides a change of the retention on D, which holds no replica and is down.
#include "coordination/map_ancestry.h"
#include "replica/removal/retention_admin.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class HiddenRetention : public Scenario {
 protected:
  // Ends with every node down.
  void hide_change(const RetentionChange& change) {
    options.node_count = 4;
    start_cluster();
    cluster->disable_checks();
    ASSERT_TRUE(run_command({.change = {.duration = 24h}, .is_confirmed = true}));
    insert_pieces(kNodeA, 1);
    cluster->run_for(3s);
    for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->kill_node(node);
    const StoreImage old_store = cluster->get_store().get_image();
    ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeD, [change](ClusterMap& map) {
      RetentionSetting setting = change.apply_to(map);
      setting.version = get_next_retention_version(map);
      map.assign_retention_setting(setting);
      // So that this map is also newer than the later ones.
      map.version += 10;
    })));
    cluster->run_for(3s);
    cluster->kill_node(kNodeD);
    cluster->roll_back_store(old_store);
  }

  void start_nodes(const ReplicaSet& nodes) {
    for (const NodeId node : nodes) cluster->start_node(node);
    cluster->run_for(20s);
  }

  Result<RetentionOutcome> run_command(const RetentionCommand& command) {
    return cluster->run_call(cluster->run_on_node<RetentionOutcome>(
        kNodeA, [command](NodeProcess& process) { return change_retention(process.get_environment(), command); }));
  }

  // The first attempt reaches only one replica, and the second has the same precondition.
  void fail_and_repeat(const RetentionChange& change) {
    start_nodes({kNodeA});
    const SettingIdentity identity = identify_setting(*cluster->find_process(kNodeA)->directory->get_map());
    const RetentionCommand command{.change = change,
                                   .is_confirmed = true,
                                   .select_expected_setting = [identity](const ClusterMap&) { return identity; }};
    ASSERT_FALSE(run_command(command));
    start_nodes({kNodeB, kNodeC});
    const auto outcome = run_command(command);
    ASSERT_TRUE(outcome) << outcome.get_error().message;
  }

  RetentionSetting reveal_change() {
    start_nodes({kNodeD});
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
    cluster->run_for(20s);
    return cluster->get_newest_map().get_retention_setting();
  }
};

TEST_F(HiddenRetention, LosesToALengtheningThatSucceedsOnItsRepetition) {
  hide_change({.duration = 5s});
  fail_and_repeat({.duration = 48h});
  EXPECT_EQ(reveal_change().duration, 48h);
  EXPECT_EQ(count_entries(EntryType::kDropRange), 0);
}

TEST_F(HiddenRetention, LosesToAShorteningThatIsLongerThanIt) {
  hide_change({.duration = 5s});
  fail_and_repeat({.duration = 2h});
  EXPECT_EQ(reveal_change().duration, 2h);
  EXPECT_EQ(count_entries(EntryType::kDropRange), 0);
}

TEST_F(HiddenRetention, DoesNotUndoTheShorteningOfAnotherTenant) {
  hide_change({"red", 48h});
  start_nodes({kNodeA, kNodeB, kNodeC});
  ASSERT_TRUE(run_command({.change = {"blue", 2h}, .is_confirmed = true}));
  EXPECT_EQ(reveal_change().get_duration("blue"), 2h);
}

}  // namespace
}  // namespace wintrail
