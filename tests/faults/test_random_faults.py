from scenario_runner import run_short_scenario


def test_history_keeps_every_promise_under_each_kind_of_random_round(tmp_path):
    run_short_scenario("random", tmp_path)
