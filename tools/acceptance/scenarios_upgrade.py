"""docs/operations.md: a rolling upgrade from `--previous-binary`, a build of release 0.4.0, under load and faults."""

import json
import time

from harness import poll_until

from .batches import encode_lines, format_timestamp
from .deployment import CLUSTER_FORMAT_VERSION, COORDINATORS, Deployment
from .scenario import Environment, FaultRun, FaultScript, register_on_request, run_faults
from .scenarios_backup import restore_backup, start_backup
from .tiering import enable_tiering

_LINE_COUNT = 12


def create_previous_cluster(environment: Environment, node_flags: str, shard_count: int = 6, machine_count: int = 3,
                            *init_flags: str) -> Deployment:
    if environment.previous_binary is None:
        raise RuntimeError("this scenario needs --previous-binary")
    cluster = Deployment(environment.previous_binary, environment.scratch_directory, environment.log_directory,
                         environment.recorder)
    cluster.create(machine_count, shard_count, node_flags, *init_flags)
    cluster.binaries = dict.fromkeys(cluster.processes, environment.previous_binary)
    cluster.binary = environment.binary
    return cluster


def upgrade_machine(cluster: Deployment, index: int) -> None:
    for name in cluster.get_names(index):
        cluster.terminate(name)
        del cluster.binaries[name]
        cluster.start(name)


def wait_for_format_version(cluster: Deployment, environment: Environment) -> None:
    environment.recorder.expect_at_most("OP30", "seconds until the format version is raised", poll_until(
        lambda: cluster.get_status().get("format_version") == CLUSTER_FORMAT_VERSION, 60), 60)
    if environment.is_tiered:
        enable_tiering(cluster, environment.recorder)


def run_upgrade(environment: Environment, script: FaultScript) -> None:
    environment.recorder.add("scenario", promises=["OP30"])
    cluster = create_previous_cluster(environment, "--merge-fan-in 4 --log-retention-entries 30")
    client, = environment.create_model_clients(cluster, [""])
    run_faults(environment, cluster, script, [client])


@register_on_request
def upgrade_in_turn(environment: Environment) -> None:
    def upgrade(run: FaultRun) -> None:
        for index in range(3):
            time.sleep(5)
            with run.expect_service(f"upgrade of machine {index}", index):
                upgrade_machine(run.cluster, index)
                run.recover()
        with run.expect_service("the format version rises"):
            wait_for_format_version(run.cluster, environment)
            time.sleep(15)

    run_upgrade(environment, upgrade)


@register_on_request
def upgrade_through_faults(environment: Environment) -> None:
    """Rebuilds between the releases in both directions, a downgrade, power cuts, and a snapshot of the old release."""
    def upgrade(run: FaultRun) -> None:
        cluster, previous_binary = run.cluster, run.cluster.binaries["node-0"]
        cluster.save_data(*COORDINATORS, "node-0")
        for index in [0, 1]:
            upgrade_machine(cluster, index)
            run.recover()
            for name in ["node-0", "node-2"]:
                cluster.erase_data(name)
                cluster.start(name)
                run.recover()
            cluster.cut_power(0, 1, 2)
            cluster.restore_power(0, 1, 2)
            run.recover()
        cluster.kill("node-1")
        cluster.binaries["node-1"] = previous_binary
        cluster.start("node-1")
        run.recover()
        cluster.binaries.clear()
        cluster.cut_power(0, 1, 2)
        cluster.restore_power(0, 1, 2)
        wait_for_format_version(cluster, environment)
        time.sleep(8)
        cluster.roll_back_data(*COORDINATORS, "node-0")
        cluster.binaries["node-0"] = previous_binary
        cluster.start(*COORDINATORS, "node-0")
        time.sleep(10)
        cluster.kill("node-0")
        cluster.binaries.clear()
        cluster.start("node-0")
        time.sleep(3)
        run.run_admin("OP30", "restore-log")
        run.recover()
        wait_for_format_version(cluster, environment)

    run_upgrade(environment, upgrade)


@register_on_request
def upgrade_and_delete(environment: Environment) -> None:
    """Deletes lines from the parts of the previous release, and restores a backup that has parts of both."""
    cluster = create_previous_cluster(environment, "", shard_count=2)
    client, = environment.create_model_clients(cluster, [""], deletion_probability=1)
    for _ in range(15):
        client.insert_batch()
    for index in range(3):
        upgrade_machine(cluster, index)
        cluster.wait_until_healthy()
    wait_for_format_version(cluster, environment)
    environment.recorder.expect_equal("OP30", "add-shards",
                                      cluster.run_client("admin", "add-shards", "--total", "5").returncode, 0)
    client.run_round()
    environment.recorder.expect_equal("OP30", "exit status of the backup", start_backup(cluster).wait(), 0)
    restored = restore_backup(environment)
    client.client, client.urls = restored.client, restored.urls
    for _ in range(5):
        client.run_round()
    client.audit_tenant()


def _create_requests(tag: str) -> dict[str, tuple[str, bytes]]:
    """Returns the target and body of a request of each protocol, by the word that its messages start with."""
    times = [time.time_ns() - index * 1000003 for index in range(_LINE_COUNT)]

    def create_events(kind: str) -> list[dict[str, str]]:
        return [{"timestamp": format_timestamp(nanoseconds), "service": f"s{index}", "message": f"{kind}-{tag} {index}"}
                for index, nanoseconds in enumerate(times)]

    def create_push(kind: str, *labels: str) -> bytes:
        return json.dumps({"streams": [
            {"stream": {label: f"{label}{index}" for label in labels},
             "values": [[str(nanoseconds), f"{kind}-{tag} {index}"]]}
            for index, nanoseconds in enumerate(times)]}).encode()

    def create_export(kind: str, *keys: str) -> bytes:
        return json.dumps({"resourceLogs": [
            {"resource": {"attributes": [{"key": key, "value": {"stringValue": f"{key}{index}"}} for key in keys]},
             "scopeLogs": [{"logRecords": [{"timeUnixNano": str(nanoseconds),
                                            "body": {"stringValue": f"{kind}-{tag} {index}"}}]}]}
            for index, nanoseconds in enumerate(times)]}).encode()

    requests = {"ndjson": ("/api/v1/insert", encode_lines(create_events("ndjson"))),
                "bulk": ("/logs/_bulk", b"".join(encode_lines([{"index": {}}, event])
                                                 for event in create_events("bulk")))}
    for labels in ["service_name", "service service_name", "job", "app job", "container job", "name component", "pod",
                   "app_kubernetes_io_name", "workload", "k8s_job_name", "app name", "application container"]:
        kind = f"loki_{labels.replace(' ', '_and_')}"
        requests[kind] = ("/loki/api/v1/push", create_push(kind, *labels.split()))
    for key in ["service.name", "k8s.container.name"]:
        requests[f"otlp_{key}"] = ("/v1/logs", create_export(f"otlp_{key}", key))
    return {f"{kind}-{tag}": request for kind, request in requests.items()}


@register_on_request
def upgrade_between_retries(environment: Environment) -> None:
    """P6 across releases: each batch is sent in one stage of the upgrade, and retried in that and all later stages."""
    cluster = create_previous_cluster(environment, "", shard_count=12)
    requests: dict[str, tuple[str, bytes]] = {}

    def send_requests(stage: str, indexes: list[int]) -> None:
        requests.update({**_create_requests(f"{stage}-keyed"), **_create_requests(f"{stage}-keyless")})
        for index in indexes:
            client = cluster.create_client()
            for name, (target, body) in requests.items():
                headers = {"Content-Type": "application/json", **({"Idempotency-Key": name} if "keyed" in name else {})}
                environment.recorder.expect_at_most("OP30", f"seconds to store {name}", poll_until(lambda: client.send(
                    "POST", cluster.urls[index], target, body, headers).status in (200, 204), 20), 20)
        words = [line["message"].split()[0] for line in client.get(
            cluster.urls[0], "/api/v1/query", query="{}", limit=100000).parse_json()["lines"]]
        environment.recorder.expect_equal("P6", f"batches without {_LINE_COUNT} lines in the stage {stage}", {
            name: words.count(name) for name in requests if words.count(name) != _LINE_COUNT}, {})

    send_requests("old", [2])
    upgrade_machine(cluster, 0)
    cluster.wait_until_healthy()
    send_requests("mixed", [0, 2])
    for index in [1, 2]:
        upgrade_machine(cluster, index)
        cluster.wait_until_healthy()
    wait_for_format_version(cluster, environment)
    time.sleep(3)
    send_requests("new", [1])


@register_on_request
def refuse_older_release(environment: Environment) -> None:
    """`--previous-binary` is a build of 0.3.0 or earlier. Two machines are upgraded by mistake, then all at once."""
    cluster = create_previous_cluster(environment, "", shard_count=2)
    client, = environment.create_model_clients(cluster, [""])
    recorder = environment.recorder

    def get_statuses(index: int) -> list[int]:
        sender = cluster.create_client()
        return [sender.send("POST", cluster.urls[index], "/api/v1/insert", encode_lines([{"message": "new"}]),
                            {"Idempotency-Key": "new", "X-Scope-OrgID": "other"}).status,
                sender.get(cluster.urls[index], "/api/v1/query", query="{}").status]

    def has_logged_instruction(index: int) -> bool:
        return any("upgrade every node to 0.4.0 first" in path.read_text()
                   for path in environment.log_directory.glob(f"node-{index}*.log"))

    for _ in range(5):
        client.insert_batch()
    upgrade_machine(cluster, 0)
    recorder.expect_at_most("OP19", "seconds until the upgraded node logs the upgrade step",
                            poll_until(lambda: has_logged_instruction(0), 20), 20)
    client.urls = cluster.urls[1:]
    client.insert_batch()
    time.sleep(5)
    recorder.expect_equal("OP19", "an insert and a query at the only upgraded node", get_statuses(0), [503, 503])
    cluster.terminate("node-0")
    upgrade_machine(cluster, 1)
    time.sleep(5)
    recorder.expect_equal("OP19", "an insert at an upgraded node whose only peer is older", get_statuses(1)[0], 503)
    recorder.expect_equal("OP19", "an insert at that older node", get_statuses(2)[0], 503)
    names = cluster.get_names(0, 1, 2)
    cluster.kill(*names)
    cluster.binaries.clear()
    cluster.start(*names)
    wait_for_format_version(cluster, environment)
    cluster.wait_until_healthy()
    client.urls = cluster.urls
    client.run_round()
    client.audit_tenant()


@register_on_request
def give_up_node_before_the_raise(environment: Environment) -> None:
    """`--previous-binary` is a build of 0.1.0, and one node never returns from the stop of the cluster."""
    cluster = create_previous_cluster(environment, "", shard_count=2)
    client, = environment.create_model_clients(cluster, [""])
    for _ in range(5):
        client.insert_batch()
    cluster.kill("node-0", "node-1", "node-2")
    cluster.binaries.clear()
    cluster.start("node-0", "node-1")
    client.urls = cluster.urls = cluster.urls[:2]
    time.sleep(5)
    environment.recorder.expect_equal("OP30", "a query before the give-up", cluster.create_client().get(
        cluster.urls[0], "/api/v1/query", query="{}").status, 503)
    environment.recorder.expect_equal("OP30", "exit status of the give-up", cluster.run_client(
        "admin", "restore-log", "--give-up", "node-2").returncode, 0)
    wait_for_format_version(cluster, environment)
    client.run_round()
    client.audit_tenant()
