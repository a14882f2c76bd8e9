"""Pages and tails deliver every line through rewrites, long histories, reconnections and backlogs."""

import json
import time
from contextlib import closing

import pytest
from local_cluster import LocalCluster, wait_until
from web_socket_client import WebSocketClient

BASE_PORT = 15040
BACKLOG_BASE_PORT = 15060
TAIL_PATH = "/api/v1/tail"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("tails") / "cluster", BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms", "--query-memory", "32MiB"]) as started_cluster:
        yield started_cluster


def insert_events(cluster, service, events):
    body = "\n".join(map(json.dumps, events))
    assert cluster.send_request("POST", "/api/v1/insert", body, service=service).status == 200


def read_page(cluster, path, parameters):
    """Returns the lines' indexes, and advances the cursor in `parameters`."""
    response = cluster.send_request("GET", path, **parameters)
    assert response.status == 200, response.body
    page = response.parse_json()
    parameters["cursor"] = page["next_cursor"]
    return [line["index"] for line in page["lines"]]


def are_deletions_complete(cluster):
    deletions = cluster.send_request("GET", "/api/v1/admin/deletions").require_success().parse_json()["deletions"]
    return all(deletion["state"] == "complete" for deletion in deletions)


def test_rewrite_between_two_reads_skips_no_line(cluster):
    query = '{service="tied"}'
    readers = [(TAIL_PATH, {"query": query}), ("/api/v1/query", {"query": query, "direction": "forward"}),
               ("/api/v1/query", {"query": query, "direction": "backward"})]
    for _, parameters in readers:
        parameters["limit"] = 1000
    read_page(cluster, *readers[0])
    timestamp = int(time.time()) - 60
    insert_events(cluster, "tied", ({"timestamp": timestamp, "index": index, "remainder": index % 3}
                                    for index in range(3000)))
    cluster.run_command("admin", "merges", "pause")
    cluster.run_command("admin", "delete", query + " | remainder = 0", "--yes")
    first_pages = [read_page(cluster, *reader) for reader in readers]
    cluster.run_command("admin", "merges", "resume")
    wait_until(lambda: b'"complete"' in cluster.send_request("GET", "/api/v1/admin/deletions").body,
               "the deletion is complete")
    for first_page, reader in zip(first_pages, readers):
        assert sorted(first_page + read_page(cluster, *reader)) == [index for index in range(3000) if index % 3]


def read_first_tied_pages(cluster, service, indexes):
    """Inserts lines of one timestamp, and returns three readers that have each read 1,000 of them."""
    common = {"query": f'{{service="{service}"}}', "limit": 1000}
    readers = [(TAIL_PATH, common | {"wait": "5s"}), ("/api/v1/query", common | {"direction": "forward"}),
               ("/api/v1/query", common | {"direction": "backward"})]
    read_page(cluster, *readers[0])
    timestamp = int(time.time()) - 60
    insert_events(cluster, service, ({"timestamp": timestamp, "index": index, "remainder": index % 3}
                                     for index in indexes))
    for reader in readers:
        assert len(read_page(cluster, *reader)) == 1000
    return readers


@pytest.mark.parametrize("flags", [[], ["--wait"]])
@pytest.mark.parametrize("content_count", [5, 3000])
def test_deletion_between_two_reads_skips_and_repeats_no_line(cluster, content_count, flags):
    service, indexes = f"moved-{content_count}-{len(flags)}", [index % content_count for index in range(3000)]
    readers = read_first_tied_pages(cluster, service, indexes)
    cluster.run_command("admin", "delete", f'{{service="{service}"}} | remainder = 0', "--yes", *flags)
    for reader, ordered_indexes in zip(readers, (indexes, indexes, indexes[::-1])):
        assert (read_page(cluster, *reader) + read_page(cluster, *reader) ==
                [index for index in ordered_indexes[1000:] if index % 3])


@pytest.mark.parametrize("flags", [[], ["--wait"]])
@pytest.mark.parametrize(("content_count", "first_deleted", "last_deleted"), [(2000, 500, 1499), (300, 50, 99)])
def test_cursor_outlives_the_deletion_of_the_tied_lines_around_it(cluster, content_count, first_deleted, last_deleted,
                                                                  flags):
    service, indexes = f"surrounded-{content_count}-{len(flags)}", [index % content_count for index in range(2000)]
    readers = read_first_tied_pages(cluster, service, indexes)
    query = f'{{service="{service}"}} | index >= {first_deleted} | index <= {last_deleted}'
    cluster.run_command("admin", "delete", query, "--yes", *flags)
    for reader, ordered_indexes in zip(readers, (indexes, indexes, indexes[::-1])):
        assert read_page(cluster, *reader) == [index for index in ordered_indexes[1000:]
                                               if not first_deleted <= index <= last_deleted]


def test_streamed_answer_reflects_its_positions_through_a_deletion(cluster):
    for first_index in range(0, 6000, 500):  # More than the socket buffers take.
        insert_events(cluster, "streamed", ({"index": index, "message": "x" * 10_000}
                                            for index in range(first_index, first_index + 500)))
    with closing(cluster.open_connection()) as connection:
        connection.request("GET", "/api/v1/query?limit=6000&query=%7Bservice%3D%22streamed%22%7D")
        response = connection.getresponse()
        cluster.run_command("admin", "delete", '{service="streamed", index="0"}', "--yes")
        assert read_page(cluster, "/api/v1/query", {"query": '{service="streamed", index="0"}'}) == []
        assert not are_deletions_complete(cluster)
        assert len(json.load(response)["lines"]) == 6000
    wait_until(lambda: are_deletions_complete(cluster), "the deletion is complete")


def test_history_is_complete_or_refused(cluster):
    start_ns = time.time_ns() - 60 * 10**9
    for first_index in range(0, 4000, 500):
        insert_events(cluster, "wide", ({"timestamp": start_ns + index, "index": index, "message": "x" * 10_000}
                                        for index in range(first_index, first_index + 500)))
    assert read_page(cluster, TAIL_PATH, {"query": '{service="wide"}', "history": 1500}) == list(range(2500, 4000))
    response = cluster.send_request("GET", TAIL_PATH, query='{service="wide"}', history=4000)
    assert response.status == 400 and b"memory" in response.body


def read_loki_tail(service, user_agent, start_ns, limit=30, port=BASE_PORT):
    """Returns the indexes up to 99 that one connection gets."""
    indexes = []
    with WebSocketClient(port, "/loki/api/v1/tail", {"User-Agent": user_agent}, query=f'{{service="{service}"}}',
                         start=start_ns, limit=limit) as tail:
        while 99 not in indexes:
            streams = json.loads(tail.read_non_ping_message()[1])["streams"]
            indexes += [int(value[1]) for stream in streams for value in stream["values"]]
    return indexes


@pytest.mark.parametrize(("user_agent", "first_index"), [("loki-logcli/3.0", 9), ("other", 70)])
def test_second_logcli_connection_gets_every_line_from_its_start(cluster, user_agent, first_index):
    service, start_ns = f"resumed{first_index}", (int(time.time()) - 60) * 10**9
    insert_events(cluster, service, ({"timestamp": start_ns + index * 10**6, "message": str(index)}
                                     for index in range(100)))
    read_loki_tail(service, user_agent, start_ns - 1)
    assert read_loki_tail(service, user_agent, start_ns + 9 * 10**6) == list(range(first_index, 100))


def test_loki_tail_names_the_newest_line_that_its_limit_leaves_out(cluster):
    start_ns = (int(time.time()) - 60) * 10**9
    insert_events(cluster, "gap", ({"timestamp": start_ns + index, "message": str(index)} for index in range(10)))
    messages = []
    for limit in (4, 10):
        with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", {}, query='{service="gap"}', start=start_ns,
                             limit=limit) as tail:
            messages.append(json.loads(tail.read_non_ping_message()[1]))
    [stream] = messages[0]["streams"]
    assert [value[1] for value in stream["values"]] == ["6", "7", "8", "9"]
    assert messages[0]["dropped_entries"] == [{"labels": stream["stream"], "timestamp": str(start_ns + 5)}]
    assert messages[1]["dropped_entries"] is None


def test_logcli_gets_the_line_at_its_start_after_an_interrupted_connection(cluster):
    start_ns, user_agent = (int(time.time()) - 60) * 10**9, "loki-logcli/3.0"
    # More than the socket buffers take, so the first connection ends within its first message.
    insert_events(cluster, "interrupted", [{"timestamp": start_ns, "message": "x" * 20_000}] * 500)
    insert_events(cluster, "interrupted", ({"timestamp": start_ns + index * 10**6, "message": str(index)}
                                           for index in range(100)))
    with WebSocketClient(BASE_PORT, "/loki/api/v1/tail", {"User-Agent": user_agent}, query='{service="interrupted"}',
                         start=start_ns - 1, limit=1000) as tail:
        assert b"streams" in tail.stream.read(100)
    for _ in range(5):  # The node notices the interruption asynchronously.
        assert read_loki_tail("interrupted", user_agent, start_ns + 9 * 10**6) == list(range(9, 100))


def test_first_logcli_connection_to_a_new_process_gets_the_line_at_its_start(tmp_path):
    start_ns = (int(time.time()) - 60) * 10**9
    with LocalCluster(tmp_path / "cluster", BACKLOG_BASE_PORT, ["--shards", "1"]) as cluster:
        insert_events(cluster, "api", ({"timestamp": start_ns + index, "message": str(index)} for index in range(100)))
        assert read_loki_tail("api", "loki-logcli/3.0", start_ns + 9, port=BACKLOG_BASE_PORT) == list(range(9, 100))


def test_logcli_reconnection_gets_exactly_the_lines_from_its_timestamp_on(cluster):
    start_ns = (int(time.time()) - 60) * 10**9
    insert_events(cluster, "late", ({"timestamp": start_ns + 5, "message": text} for text in ("5", "6")))
    insert_events(cluster, "late", ({"timestamp": start_ns + index, "message": str(index)} for index in (1, 99)))
    assert read_loki_tail("late", "loki-logcli/3.0", start_ns + 5, limit=1) == [5, 6, 99]


@pytest.mark.parametrize(("age_seconds", "step_ns"), [(60, 10**6), (0, 1)])
def test_first_logcli_connection_gets_the_line_at_its_start(cluster, age_seconds, step_ns):
    service, start_ns = f"first{step_ns}", (int(time.time()) + 1 - age_seconds) * 10**9
    insert_events(cluster, service, ({"timestamp": start_ns + index * step_ns, "message": str(index)}
                                     for index in range(100)))
    assert read_loki_tail(service, "loki-logcli/3.0", start_ns + 9 * step_ns, 100) == list(range(9, 100))


@pytest.mark.parametrize(("service", "pipeline", "event", "error"), [
    ("growing", '| line_format `{{ repeat (int .length) "abc" }}`', {"length": 10**8}, "LimitExceededErr"),
    ("long-key", "", {"\x01" * 6_000_000: 1}, None),
    ("short-values", "", {f"key{index}": "\x01" * 3000 for index in range(2000)}, None),
    ("too-large", "", {"dump": "x" * 40_000_000}, "LimitExceededErr"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_tail_passes_a_line_that_exceeds_a_limit(cluster, service, pipeline, event, error):
    parameters = {"query": f'{{service="{service}"}} {pipeline}', "wait": "5s"}
    read_page(cluster, TAIL_PATH, parameters)
    insert_events(cluster, service, [{"message": "large"} | event])
    insert_events(cluster, service, [{"message": "small", "length": 1}])
    lines = []
    while len(lines) < 2:
        page = cluster.send_request("GET", TAIL_PATH, **parameters).require_success().parse_json()
        lines += page["lines"]
        parameters["cursor"] = page["next_cursor"]
    assert [(line["message"], line.get("__error__")) for line in lines] == [
        ("large", error), ("abc" if pipeline else "small", None)]
    is_complete = event.items() <= lines[0].items()
    assert is_complete or service == "too-large"


@pytest.mark.parametrize("burst_count", [0, 1500])
def test_tail_passes_a_backlog_that_exceeds_the_query_timeout(tmp_path, burst_count):
    query = '{} | line_format `{{ regexReplaceAll "([a-z])" __line__ "$1" }}` |= "needle"'
    with LocalCluster(tmp_path / "cluster", BACKLOG_BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "10ms", "--query-timeout", "1s"]) as cluster:
        def insert_blocks(first_index, end_index):
            for index in range(first_index, end_index):
                insert_events(cluster, "api", [{"message": f"{'abcd ' * 400}{line}"} for line in range(150)] +
                              [{"message": "needle", "index": index}])
            return end_index

        parameters = {"query": query, "wait": "1s"}
        indexes = read_page(cluster, TAIL_PATH, parameters)
        if burst_count:  # More than the first answer takes.
            insert_events(cluster, "api", ({"message": "needle", "index": index} for index in range(-burst_count, 0)))
        block_count = insert_blocks(0, 32)
        while cluster.send_request("GET", "/api/v1/query", query=query, limit=9999, direction="forward").status == 200:
            block_count = insert_blocks(block_count, 2 * block_count)
        block_count = insert_blocks(block_count, 2 * block_count)
        parameters["limit"] = 1000 if burst_count else block_count
        expected = list(range(-burst_count, block_count))
        wait_until(lambda: indexes.extend(read_page(cluster, TAIL_PATH, parameters)) or len(indexes) >= len(expected),
                   "the tail has caught up")
        assert sorted(indexes) == expected


@pytest.mark.parametrize(("first_limit", "has_deletion"), [(3, False), (3, True), (1000, False)])
def test_tail_passes_a_block_that_exceeds_the_query_timeout(tmp_path, first_limit, has_deletion):
    query = "{}" + ' | line_format `{{ regexReplaceAll "([a-z])" __line__ "$1" }}`' * 30 + ' |= "needle"'
    with LocalCluster(tmp_path / "cluster", BACKLOG_BASE_PORT, ["--shards", "1"],
                      ["--query-timeout", "1s", "--threads", "2"]) as cluster:
        parameters, indexes = {"query": query, "wait": "1s"}, []

        def poll_tail(limit):
            parameters["limit"] = limit
            indexes.extend(read_page(cluster, TAIL_PATH, parameters))
            return indexes

        poll_tail(1)
        expected, timestamp = [*range(6), 300, 799], int(time.time())
        insert_events(cluster, "api", ({"timestamp": timestamp, "index": index,
                                        "message": "needle" if index in expected else f"{'abcd ' * 400}{index}"}
                                       for index in range(800)))
        wait_until(lambda: b"time limit" in cluster.send_request("GET", "/api/v1/query", query=query).body,
                   "a query of the block exceeds the timeout")
        wait_until(lambda: poll_tail(first_limit), "the tail has lines")
        if has_deletion:
            cluster.run_command("admin", "delete", '{index="0"}', "--yes")
        for index in expected[6:]:
            wait_until(lambda: index in poll_tail(1000), f"the tail has reached line {index}")
        assert indexes == expected
