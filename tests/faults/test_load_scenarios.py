from scenario_runner import run_short_scenario

BASE_PORT = 28000


def test_log_and_store_stay_bounded_while_merges_are_paused(tmp_path):
    run_short_scenario("merge-backlog", tmp_path, BASE_PORT)


def test_replica_behind_the_trimmed_log_clones_within_the_send_budget(tmp_path):
    run_short_scenario("long-absence", tmp_path, BASE_PORT + 20)


def test_storm_is_refused_explicitly_and_other_services_are_served(tmp_path):
    run_short_scenario("overload", tmp_path, BASE_PORT + 40)


def test_storm_that_exceeds_its_writers_link_is_refused_and_loses_nothing(tmp_path):
    run_short_scenario("saturated-links", tmp_path)


def test_uploads_beyond_the_rate_of_the_gateways_links_lose_nothing(tmp_path):
    run_short_scenario("upload-flood", tmp_path)
