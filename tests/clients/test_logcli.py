"""Grafana's own client, logcli, against a live cluster."""

import json
import queue
import random
import shutil
import subprocess
import threading
import time

import pytest
from local_cluster import ROOT, TIMEOUT_SECONDS, LocalCluster

BASE_PORT = 7100
LOGCLI_DIRECTORY = ROOT / "build/logcli"
LINE_COUNT = 3000
START_SECONDS = int(time.time()) - 600


def install_logcli():
    path = shutil.which("logcli") or LOGCLI_DIRECTORY / "bin/logcli"
    if not shutil.which(path):
        if not shutil.which("micromamba"):
            pytest.skip("logcli is not installed, and neither is micromamba, which installs it from conda-forge")
        subprocess.run(["micromamba", "create", "--quiet", "--yes", "--prefix", LOGCLI_DIRECTORY, "--channel",
                        "conda-forge", "loki-logcli"], check=True)
    return path


def insert_lines(cluster, lines, name="node-0"):
    body = "".join(json.dumps(line) + "\n" for line in lines)
    assert cluster.send_request("POST", "/api/v1/insert", body, name=name).status == 200


@pytest.fixture(scope="module")
def logcli():
    return install_logcli()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, logcli):
    with LocalCluster(tmp_path_factory.mktemp("logcli"), BASE_PORT) as running_cluster:
        # Three lines share each timestamp, which logcli's paging must survive.
        insert_lines(running_cluster, (
            {"timestamp": START_SECONDS * 1000 + index // 3, "service": "api" if index % 3 else "db",
             "level": "info" if index % 10 else "error", "http": {"method": "GET"},
             "message": f"request index={index} took={index}ms"} for index in range(LINE_COUNT)))
        yield running_cluster


@pytest.fixture
def run_logcli(cluster, logcli):
    def run(*arguments, expected_exit_code=0):
        result = subprocess.run([logcli, "--addr", cluster.get_process("node-1")["url"], "--quiet", *arguments],
                                capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == expected_exit_code, result.stderr
        return result.stderr if expected_exit_code else result.stdout
    return run


@pytest.mark.parametrize("direction", [[], ["--forward"]])
def test_paged_query_returns_each_line_once(run_logcli, direction):
    output = run_logcli("query", '{service_name=~"api|db"}', "--limit=0", "--batch=250", "--output=raw", *direction)
    assert sorted(output.splitlines()) == sorted(f"request index={i} took={i}ms" for i in range(LINE_COUNT))


@pytest.mark.parametrize("direction", [[], ["--forward"]])
def test_export_has_every_line_with_an_equal_text_or_fails(cluster, run_logcli, direction):
    tenant = ["--org-id", f"ties{len(direction)}"]
    body = "".join(json.dumps({"timestamp": START_SECONDS + index // 37, "service": "api", "id": f"request-{index}",
                               "message": f'say "{index % 2}"'}) + "\n" for index in range(370))
    assert cluster.send_request("POST", "/api/v1/insert", body, {"X-Scope-OrgID": tenant[1]}).status == 200
    query = [*tenant, "query", '{service_name="api"}', "--output=jsonl", "--include-common-labels", *direction]
    for batch in (38, 50, 74, 100):
        lines = run_logcli(*query, "--limit=0", f"--batch={batch}").splitlines()
        assert sorted(json.loads(line)["labels"]["id"] for line in lines) == sorted(f"request-{i}" for i in range(370))
    for batch in (20, 37):
        assert "batch" in run_logcli(*query, "--limit=0", f"--batch={batch}", expected_exit_code=1)
    assert len(run_logcli(*query, "--limit=10").splitlines()) == 10


def test_pipeline(run_logcli):
    query = '{service_name="db", level="error"} | logfmt | took > 2.9s | line_format "{{.http_method}} {{.index}}"'
    assert run_logcli("query", query, "--output=raw").splitlines() == ["GET 2970", "GET 2940", "GET 2910"]


def test_metric_queries(run_logcli):
    query = 'sum by (level) (count_over_time({service_name=~".+"}[1h]))'
    vector = json.loads(run_logcli("instant-query", query))
    assert {series["metric"]["level"]: series["value"][1] for series in vector} == {"error": "300", "info": "2700"}
    matrix = json.loads(run_logcli("query", 'sum(count_over_time({service_name="db"}[1m]))', "--step=1m"))
    assert sum(int(value) for _, value in matrix[0]["values"]) == LINE_COUNT // 3


def test_metadata(run_logcli):
    assert run_logcli("labels").split() == ["level", "service", "service_name"]
    assert run_logcli("labels", "service_name").split() == ["api", "db"]
    assert run_logcli("series", '{level="error"}').splitlines() == [
        '{level="error", service_name="api"}', '{level="error", service_name="db"}']
    assert "entries: 1000" in run_logcli("stats", '{service_name="db"}')
    volumes = json.loads(run_logcli("volume", '{service_name=~".+"}'))
    assert [volume["metric"]["service_name"] for volume in volumes] == ["api", "db"]
    assert "duration" in run_logcli("detected-fields", '{service_name="db"}')


def test_unsupported_stage_is_refused(run_logcli):
    assert "failed" in run_logcli("query", '{service_name="db"} | unknown', expected_exit_code=1).lower()


def test_paged_query_returns_a_whole_plain_text_batch(cluster, run_logcli):
    messages = [f"text {index}" for index in range(LINE_COUNT)]
    assert cluster.send_request("POST", "/api/v1/insert", "\n".join(messages), service="text").status == 200
    output = run_logcli("query", '{service_name="text"}', "--limit=0", "--forward", "--output=raw")
    assert output.splitlines() == messages


def make_event(generator, index):
    """Return an event of one of the common loggers, whose member `index` identifies it."""
    time_ns = START_SECONDS * 10**9 + generator.randrange(10**11)
    date = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time_ns // 10**9)) + f".{time_ns % 10**9:09}"
    text = generator.choice(["user_login", 'said "größe"', "n=3"])
    event = generator.choice([
        {"level": 30, "time": time_ns // 10**6, "pid": 7, "hostname": "h", "name": "shop", "msg": text},
        {"level": "info", "ts": time_ns / 1e9, "caller": "main.go:12", "msg": text},
        {"event": text, "level": "warning", "timestamp": date[:-3] + "Z", "service": "shop"},
        {"@t": date[:-2] + "Z", "@m": text, "@l": "Warning"},
        {"ServiceName": "shop@file", "level": "info", "msg": "", "time": date[:19] + "+00:00"},
        {"__REALTIME_TIMESTAMP": str(time_ns // 1000), "PRIORITY": "6", "_SYSTEMD_UNIT": "a.service", "MESSAGE": text},
        {"date": time_ns / 1e9, "log": text + "\n", "stream": "stdout", "kubernetes": {"container_name": "shop"}}])
    for key in generator.sample(["error", "user", "9x", "größe", "a.b", "two words"], 2):
        event[key] = generator.choice([None, "", "null", 2.5, True, [1], {}, {"id": 7, "role": None}])
    return {**event, "index": index}


@pytest.mark.parametrize("path", ["/api/v1/insert", "/_bulk"])
def test_json_stage_gives_an_event_the_labels_that_logcli_gives_its_text(cluster, logcli, run_logcli, path):
    def read_labels(output):
        labels = (json.loads(line)["labels"] for line in output.splitlines())
        return {int(line_labels["index"]): line_labels for line_labels in labels}

    generator = random.Random(1)
    lines = [json.dumps({**make_event(generator, index), "kind": path}) + "\n" for index in range(700)]
    action = '{"create":{"_index":"events"}}\n' if path == "/_bulk" else ""
    assert cluster.send_request("POST", path, "".join(action + line for line in lines)).status == 200
    flags = ["--output=jsonl", "--include-common-labels", "--limit=1000"]
    expected = read_labels(subprocess.run([logcli, "--stdin", "--quiet", "query", *flags, "| json"], check=True,
                                          input="".join(lines), capture_output=True, text=True).stdout)
    actual = read_labels(run_logcli("query", *flags, f'{{kind="{path}"}} | json'))
    assert len(actual) == len(expected) == len(lines)
    for index, labels in expected.items():
        del labels["source"]
        stream_names = {"service_name", "detected_level", "level"} - labels.keys()
        assert {name: value for name, value in actual[index].items() if name not in stream_names} == labels


def test_tail_survives_a_replica_that_dies(cluster, logcli):
    def make_batch(batch):
        return [{"service": "tailed", "message": f"{batch}-{index}"} for index in range(50)]

    insert_lines(cluster, make_batch(0))
    received = queue.Queue()
    with subprocess.Popen([logcli, "--addr", cluster.get_process("node-0")["url"], "--quiet", "query", "--tail",
                           "--limit=100", "--output=raw", '{service_name="tailed"}'],
                          stdout=subprocess.PIPE, text=True) as tail:
        reader = threading.Thread(target=lambda: [received.put(line.strip()) for line in tail.stdout])
        reader.start()
        try:
            for batch in range(12):
                if batch == 5:
                    cluster.kill_processes("node-2")
                if batch > 0:
                    insert_lines(cluster, make_batch(batch))
                expected = [line["message"] for line in make_batch(batch)]
                assert sorted(received.get(timeout=TIMEOUT_SECONDS) for _ in expected) == sorted(expected)
        finally:
            tail.kill()
            reader.join()
    assert received.empty()
