from scenario_runner import run_short_scenario

BASE_PORT = 28200


def test_requests_past_the_default_limits_are_refused_in_bounded_memory(tmp_path):
    run_short_scenario("limits", tmp_path, BASE_PORT)
