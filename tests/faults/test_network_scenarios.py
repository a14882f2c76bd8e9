from scenario_runner import run_short_scenario


def test_kill_or_freeze_between_staging_and_acknowledging_loses_nothing(tmp_path):
    run_short_scenario("failover", tmp_path)


def test_replica_catches_up_when_sources_are_deleted_during_its_fetch(tmp_path):
    run_short_scenario("merge-during-fetch", tmp_path)


def test_failure_or_starvation_of_the_store_leaders_machine_loses_nothing(tmp_path):
    run_short_scenario("bad-machine", tmp_path)
