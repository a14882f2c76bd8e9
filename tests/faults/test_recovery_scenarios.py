from scenario_runner import run_short_scenario

BASE_PORT = 28100


def test_restarts_and_replica_moves_lose_nothing(tmp_path):
    run_short_scenario("operations", tmp_path, BASE_PORT)
