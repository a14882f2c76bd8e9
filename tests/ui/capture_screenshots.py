"""Regenerates docs/images/search.png, changes.png and cluster.png, from a local cluster with a synthetic incident."""

import json
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from browser import Browser  # noqa: E402
from local_cluster import ROOT, LocalCluster  # noqa: E402

SERVICES = {"gateway": 30, "checkout": 18, "catalog": 16, "payments": 10, "auth": 9, "inventory": 6, "mailer": 2}
ROUTES = ["/api/cart", "/api/orders", "/api/products", "/api/session", "/api/checkout"]


def make_line(generator, timestamp, is_incident):
    service = generator.choices(list(SERVICES), list(SERVICES.values()))[0]
    is_affected = is_incident and service in ("gateway", "checkout", "payments")
    level_weights = [45, 25, 30, 5] if is_affected else [0.03, 2, 80, 18]
    level = generator.choices(["error", "warn", "info", "debug"], level_weights)[0]
    route = generator.choice(ROUTES)
    message = {"error": f"POST {route} failed: upstream timeout after {generator.randint(3000, 3040)} ms",
               "warn": f"connection pool exhausted, retry {generator.randint(1, 3)} of 3",
               "info": f"GET {route} completed in {generator.randint(2, 90)} ms",
               "debug": f"cache hit for user {generator.randint(1000, 99999)}"}[level]
    return {"timestamp": round(timestamp * 1000), "service": service, "level": level, "message": message,
            "host": f"web-{generator.randint(1, 6)}", "http": {"status": 504 if level == "error" else 200},
            "order_id": generator.getrandbits(63), "trace_id": f"{generator.getrandbits(64):016x}"}


def insert_incident(cluster):
    generator = random.Random(1)
    end_time = time.time()
    ages = [generator.uniform(0, 3600) for _ in range(300_000)]
    ages += [generator.triangular(0, 900, 650) for _ in range(50_000)]
    lines = [json.dumps(make_line(generator, end_time - age, generator.gauss(800, 60) > age)) for age in ages]
    cluster.run_command("insert", "--batch-size", "2MiB", "--concurrency", "2", stdin="\n".join(lines).encode())


def capture_screenshots(cluster, browser):
    origin = cluster.get_process("node-0")["url"]
    browser.driver.execute_cdp_cmd("Emulation.setEmulatedMedia",
                                   {"features": [{"name": "prefers-color-scheme", "value": "dark"}]})
    browser.open_page(origin, query='{service!="mailer"} != "/healthz"')
    browser.find_element('#search-page[aria-busy="false"]')
    browser.click_element('.line[data-level="error"] ~ .line ~ .line ~ .line[data-level="error"] summary')
    browser.find_element(".line-details")
    browser.driver.save_screenshot(str(ROOT / "docs/images/search.png"))

    browser.open_page(origin, view="changes", since="15m", compare="30m")
    browser.find_element('#search-page[aria-busy="false"] .change')
    browser.driver.save_screenshot(str(ROOT / "docs/images/changes.png"))

    cluster.kill_processes("node-4")
    browser.open_page(origin, "/ui/cluster.html")
    browser.wait_for_texts("#verdict", ["degraded"])
    browser.driver.save_screenshot(str(ROOT / "docs/images/cluster.png"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, Browser() as chromium:
        with LocalCluster(directory, 20400, ["--nodes", "6", "--shards", "8"]) as local_cluster:
            insert_incident(local_cluster)
            capture_screenshots(local_cluster, chromium)
