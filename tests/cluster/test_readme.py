"""The commands of the README lead to a first query, a firing alert and a tiered cluster."""

import re
import subprocess
from pathlib import Path

from local_cluster import ROOT, TIMEOUT_SECONDS, WINTRAIL, LocalCluster, wait_until

BASE_PORT = 11960


def test_the_readme_leads_to_a_query_an_alert_and_tiered_lines(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", BASE_PORT)
    environment = cluster.environment | {"WINTRAIL_URL": f"http://127.0.0.1:{BASE_PORT}",
                                         "PATH": f"{Path(WINTRAIL).parent}:{cluster.environment['PATH']}"}

    def run_script(script):
        script = script.replace("/tmp/wintrail", str(tmp_path)).replace("--detach", f"--detach --base-port {BASE_PORT}")
        return subprocess.run(["bash", "-ec", script], cwd=tmp_path, env=environment, text=True, check=True,
                              stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS).stdout

    first_query, alert_and_tiering = [script for script in re.findall(
        r"```sh\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL) if "wintrail cluster up" in script]
    setup, inspection = re.split(r"^sleep .*$", alert_and_tiering, flags=re.MULTILINE)
    try:
        assert "timeout after 30 s" in run_script(first_query)
        run_script(setup)
        wait_until(lambda: all(cluster.read_metric("wintrail_replica_remote_parts", f"node-{index}")
                               for index in range(3)), "the line is tiered")
        wait_until(lambda: "firing" in run_script("wintrail rules list"), "the alert fires")
        output = run_script(inspection)
    finally:
        cluster.run_cluster_command("down")
    assert re.search(r"CheckoutErrors +firing", output) and "timeout after 30 s" in output
    assert re.search(rf"[1-9].*B in file://{tmp_path}/objects", output)
    assert list(tmp_path.glob("objects/*/[0-9]*/*"))
