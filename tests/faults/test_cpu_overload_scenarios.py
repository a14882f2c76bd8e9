import pytest
from scenario_runner import run_short_scenario

BASE_PORT = 28600


@pytest.mark.parametrize("index, name", enumerate(["restart-with-timeouts", "query-flood", "insert-overload"]))
def test_overloaded_cores_lose_nothing_and_give_no_wrong_answer(tmp_path, index, name):
    run_short_scenario(name, tmp_path, BASE_PORT + 30 * index)
