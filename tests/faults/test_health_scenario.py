from scenario_runner import run_short_scenario


def test_status_agrees_with_requests_while_two_machines_are_down(tmp_path):
    run_short_scenario("outages", tmp_path)
