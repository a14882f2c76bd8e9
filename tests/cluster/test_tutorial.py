"""The commands of docs/tutorial.md lead to the planted cause on the demo's cluster."""

import os
import re
import signal
import subprocess
from pathlib import Path

from local_cluster import ROOT, TIMEOUT_SECONDS, WINTRAIL

BASE_PORT = 11900


def test_the_tutorial_leads_from_the_alert_to_its_cause(tmp_path):
    environment = os.environ | {"KEEP": "1", "DEMO_BASE_PORT": str(BASE_PORT), "TMPDIR": str(tmp_path),
                                "XDG_STATE_HOME": str(tmp_path / "state"),
                                "WINTRAIL_URL": f"http://127.0.0.1:{BASE_PORT}",
                                "PATH": f"{Path(WINTRAIL).parent}:{os.environ['PATH']}"}
    scripts = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/tutorial.md").read_text(), re.DOTALL)
    with subprocess.Popen([ROOT / "tools/demo"], env=environment, stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as demo:
        try:
            assert any(print(line, end="") or "The cluster runs on" in line for line in demo.stdout)
            alerts, checkout, shop, confirmation = (
                subprocess.check_output(["bash", "-ec", script], env=environment, text=True, timeout=TIMEOUT_SECONDS)
                for script in scripts)
        finally:
            os.killpg(demo.pid, signal.SIGTERM)
    assert re.search(r"CheckoutErrors +firing .*% of orders fail", alerts)
    assert re.search(r"1\. new +order <_> failed: the payment timed out", checkout)
    assert re.search(r'[123]\. new +no free database connection.*\n.*\n +version="2.7.0": 100%', shop)
    assert confirmation.count('"version":"2.7.0"') == 3 and "pool size is 5" in confirmation
    assert not list(tmp_path.glob("wintrail-demo.*"))
