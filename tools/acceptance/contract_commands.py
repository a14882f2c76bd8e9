"""docs/cli.md, and the local cluster of the README."""

import json
import os
import shutil
import signal
import subprocess
import time

from harness import poll_until

from .batches import encode_lines
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario


def _check_commands_through_failures(cluster: LocalCluster) -> None:
    """`insert`, `tail` and `query --all` all use node-0 first, and each node fails in turn."""
    environment, tail_path = {"WINTRAIL_URL": ",".join(cluster.urls)}, cluster.directory / "tail.ndjson"
    with tail_path.open("wb") as tail_file:
        tail = subprocess.Popen([cluster.binary, "tail", '{service="pipe"}'], stdout=tail_file, env=environment)
    time.sleep(1)
    insert = subprocess.Popen([cluster.binary, "insert", "--service", "pipe", "--batch-size", "16KiB"],
                              stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env=environment)
    assert insert.stdin
    for step in range(150):
        insert.stdin.write(encode_lines([{"index": step * 1000 + index} for index in range(1000)]))
        insert.stdin.flush()
        name = f"node-{step // 50}"
        if step % 50 == 10:
            cluster.send_signal(signal.SIGSTOP, name)
        if step % 50 == 40:
            cluster.send_signal(signal.SIGKILL, name)
            os.waitpid(cluster.get_process(name)["pid"], 0)
            shutil.rmtree(cluster.get_process(name)["data_dir"])
            cluster.run_cluster_command("start", name)
            cluster.expect_at_most("DEP2", "seconds until an emptied node is healthy",
                                   poll_until(lambda: cluster.run_client("status").returncode == 0, 60), 60)
        time.sleep(0.1)
    insert.stdin.close()
    cluster.expect_equal("CLI1", "exit code of insert", insert.wait(150), 0)
    poll_until(lambda: tail_path.read_bytes().count(b"\n") >= 150000, 30)
    tail.terminate()
    export = subprocess.Popen([cluster.binary, "query", '{service="pipe"}', "--all"], stdout=subprocess.PIPE,
                              env=environment)
    assert export.stdout
    exported = export.stdout.readline()
    cluster.send_signal(signal.SIGKILL, "node-0")
    for promise, output in [("CLI2", exported + export.stdout.read()), ("CLI3", tail_path.read_bytes())]:
        indexes = [json.loads(line)["index"] for line in output.splitlines()]
        cluster.expect_equal(promise, "lines, and distinct lines", [len(indexes), len(set(indexes))], [150000] * 2)
    cluster.expect_equal("CLI1", "stored lines", cluster.count_lines('{service="pipe"}'), 150000)


def _check_interrupted_pipe(cluster: LocalCluster) -> None:
    insert = subprocess.Popen([cluster.binary, "insert", "--service", "interrupted", "--flush-interval", "1m"],
                              stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env={"WINTRAIL_URL": cluster.urls[0]})
    assert insert.stdin
    insert.stdin.write(b"line\n" * 10)
    insert.stdin.flush()
    time.sleep(1)
    insert.terminate()
    insert.wait(30)
    cluster.expect_equal("CLI1", "lines read before SIGTERM", len(cluster.read_service("interrupted")), 10)


@register_scenario
def run_commands(environment: Environment) -> None:
    cluster = LocalCluster(environment)
    cluster.run_client("insert", stdin=b'{"service":"checkout","level":"error","message":"timeout after 30 s"}\n')
    cluster.expect_equal("DEP2", "the README's example", cluster.run_client(
        "query", '{service="checkout"} |= "timeout"', "--output", "raw").stdout.decode(), "timeout after 30 s\n")
    path = cluster.directory / "repeated.log"
    path.write_bytes(b"the same line\n" * 20000)
    for service, flags, expected in [("twice", "", 40000), ("resumed", "--idempotency-key k", 20000)]:
        for _ in range(2):
            cluster.run_client("insert", str(path), "--service", service, "--batch-size", "64KiB", *flags.split())
        cluster.expect_equal("CLI1", f"equal batches, {service}", cluster.count_lines(f'{{service="{service}"}}'),
                             expected)
    cluster.run_client("insert", "--service", "indented", "--batch-size", "4KiB", stdin="\n".join(
        json.dumps({"message": "m", "a": {"b": index}}, indent=2) for index in range(2000)).encode())
    cluster.run_client("insert", "--service", "array", "--batch-size", "4KiB", stdin=json.dumps(
        [{"message": "m", "a": {"b": index}} for index in range(2000)], indent=2).encode())
    for service in ["indented", "array"]:
        messages = [line["message"] for line in cluster.read_service(service)]
        cluster.expect_equal("IN6", f"{service} objects through `wintrail insert`, in several batches",
                             [len(messages), messages.count("m")], [2000, 2000])
    for arguments, expected in [(["query", '{service="none"}'], 0), (["query", "{"], 2), (["insert", "/none"], 2),
                                (["query", "{}", "--url", "http://127.0.0.1:3199"], 3), (["status"], 0), (["x"], 2)]:
        cluster.expect_equal("CLI4", str(arguments), cluster.run_client(*arguments).returncode, expected)
    cluster.insert(encode_lines([{"service": "t\x1b[2J", "level": "\x1b[1m", "message": "\x1b[2J\u202e\x9b",
                                  "\x1b]0;": "\x07", "kind": "terminal"}]))
    text = cluster.run_client("query", '{kind="terminal"}', "--output", "text", "--color", "never").stdout.decode()
    cluster.expect_equal("CLI5", text, [bool(text), sorted(set(text) & set("\x1b\u202e\x9b\x07"))], [True, []])
    _check_interrupted_pipe(cluster)
    _check_commands_through_failures(cluster)
    status = cluster.run_client("status")
    cluster.expect_equal("CLI4", "status, one node down", [status.returncode, b"DEGRADED" in status.stdout], [5, True])
    cluster.run_cluster_command("down")
    cluster.expect_equal("DEP2", "after down", [cluster.client.get(url, "/ready").status for url in cluster.urls],
                         [0] * 3)
    cluster.run_cluster_command("up", "--detach")
    cluster.expect_equal("DEP2", "lines after a restart", cluster.count_lines('{service="pipe"}'), 150000)


@register_scenario
def search_word_with_context(environment: Environment) -> None:
    cluster, now = LocalCluster(environment), time.time_ns() - 60 * 10**9
    messages = ["a", "b", "id 4bf92f3577b34da6 failed", "c", "x4bf92f3577b34da6", "d"]
    for service, texts in [("shop", messages), ("other", ["other"] * len(messages))]:
        cluster.insert(encode_lines([{"timestamp": now + index, "message": text} for index, text in enumerate(texts)]),
                       service=service)
    for flags, expected in [("", messages[2:3]), ("-C 1", messages[1:4]), ("-B 2", messages[:3])]:
        cluster.expect_equal("CLI6", f"--word with {flags}", cluster.run_client(
            "query", "--word", "4bf92f3577b34da6", "--output", "raw", *flags.split()).stdout.decode().splitlines(),
            expected)
