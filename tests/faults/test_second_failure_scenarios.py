from scenario_runner import run_short_scenario

BASE_PORT = 28700


def test_second_machine_fails_beside_temporary_replicas(tmp_path):
    run_short_scenario("two-machines", tmp_path, BASE_PORT)


def test_machine_reboots_unaided_while_a_site_is_down(tmp_path):
    run_short_scenario("site-loss", tmp_path, BASE_PORT + 30)


def test_replicas_return_to_their_nodes_after_slow_restarts(tmp_path):
    run_short_scenario("slow-restarts", tmp_path, BASE_PORT + 60)
