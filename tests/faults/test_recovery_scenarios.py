from scenario_runner import run_short_scenario

BASE_PORT = 28100


def test_restarts_and_replica_moves_lose_nothing(tmp_path):
    run_short_scenario("operations", tmp_path, BASE_PORT)


def test_restore_log_brings_back_every_line_after_a_wipe_and_a_rollback(tmp_path):
    run_short_scenario("restore", tmp_path, BASE_PORT + 20)


def test_cluster_doubles_while_a_machine_dies(tmp_path):
    run_short_scenario("growth", tmp_path, BASE_PORT + 40)


def test_key_index_stays_within_its_bound_and_survives_a_failover(tmp_path):
    run_short_scenario("key-index", tmp_path, BASE_PORT + 70)


def test_status_names_a_slow_disk_beside_a_stopped_peer(tmp_path):
    run_short_scenario("slow-disk", tmp_path, BASE_PORT + 85)
