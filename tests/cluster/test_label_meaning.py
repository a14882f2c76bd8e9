"""A selector matches the lines that display its label, in both dialects and through every endpoint."""

import json
import re
from collections import Counter
from random import Random

import pytest
from label_oracle import JSON_HEADERS, VALUES, get_json, insert_random_line, read_lines
from local_cluster import LocalCluster

SHARD_COUNT = 8
LINE_COUNT = 400
ROUTING_LABELS = {"native": "service", "loki": "service_name"}
OTHER_LABELS = {"native": "service_name", "loki": "service"}
# The first two have their own test. A line does not display the detected_level "unknown".
UNCHECKED_LABELS = {"message", "timestamp", "detected_level"}


@pytest.fixture(scope="module", params=[1, 2])
def cluster(request, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("labels"), 16140, ["--shards", SHARD_COUNT],
                      ["--part-interval", "1ms"]) as running_cluster:
        running_cluster.tail_cursors = {
            (label, value): get_json(running_cluster, "/api/v1/tail", query=f'{{{label}="{value}"}}')["next_cursor"]
            for label in ["service", "service_name", "service_raw"] for value in VALUES}
        random = Random(request.param)
        for index in range(LINE_COUNT):
            insert_random_line(running_cluster, random, f"line {index}")
        yield running_cluster


def select_messages(cluster, dialect, label, value):
    return set(read_lines(cluster, dialect, f'{{{label}="{value}"}}'))


def list_renamed_values(labels, label):
    """A field that a line displays with a further suffix is also found without it, unless its name is built in."""
    def remove_suffixes(name):
        return re.sub(r"_(raw|extracted|\d+)", "", name)

    return set().union(*(values for name, values in labels.items() if label not in ["service", "level"] and
                         name != label and remove_suffixes(name) == remove_suffixes(label) and
                         (len(name) > len(label) or name.startswith("service_raw_"))))


@pytest.mark.parametrize("dialect", ROUTING_LABELS)
def test_selector_matches_the_lines_that_display_its_value(cluster, dialect):
    lines = read_lines(cluster, dialect, "{}")
    assert len(lines) == LINE_COUNT
    for label in sorted(set().union(*lines.values()) - UNCHECKED_LABELS):
        displayed = {message: labels.get(label, set()) for message, labels in lines.items()}
        renamed = {message: list_renamed_values(labels, label) if dialect == "native" else set()
                   for message, labels in lines.items()}
        if label == OTHER_LABELS[dialect]:
            # On a line without such a field, it is the service.
            displayed = {message: values or lines[message][ROUTING_LABELS[dialect]] | renamed[message]
                         for message, values in displayed.items()}
        all_values = set(VALUES).union(*displayed.values())
        selected = {value: select_messages(cluster, dialect, label, value) for value in all_values}
        for message, values in displayed.items():
            matched_values = {value for value, messages in selected.items() if message in messages}
            # Of several fields with one label name, such as a.b and a_b, one counts.
            assert len(matched_values) == 1 or not values, (label, lines[message])
            assert matched_values <= values | renamed[message], (label, lines[message])
            assert matched_values & values or len(values) != 1, (label, lines[message])
        if dialect == "loki" and label == "service":
            continue  # Only a selector has that default.
        query = f"sum by ({label}) (count_over_time({{}}[1h]))"
        if dialect == "native":
            counts = {series["labels"].get(label): series["values"][0][1]
                      for series in get_json(cluster, "/api/v1/query", query=query)["series"]}
        else:
            counts = {series["metric"].get(label): int(series["value"][1])
                      for series in get_json(cluster, "/loki/api/v1/query", query=query)["data"]["result"]}
        counts.pop(None, None)
        assert counts == {value: len(messages) for value, messages in selected.items() if messages}, label
        if dialect == "native":
            values = get_json(cluster, f"/api/v1/fields/{label}/values")["values"]
            assert {entry["value"]: entry["count"] for entry in values} == counts, label


def test_native_message_and_timestamp_select_their_line(cluster):
    for message, labels in read_lines(cluster, "native", "{}").items():
        if "message_raw" in labels or "timestamp_raw" in labels:
            [timestamp] = labels["timestamp"]
            assert set(read_lines(cluster, "native", f'{{message="{message}", timestamp="{timestamp}"}}')) == {message}


def test_both_dialects_display_the_same_service(cluster):
    native_lines, loki_lines = (read_lines(cluster, dialect, "{}") for dialect in ROUTING_LABELS)
    services = {message: labels["service"] for message, labels in native_lines.items()}
    assert {message: labels["service_name"] for message, labels in loki_lines.items()} == services
    line_counts = Counter(service for [service] in services.values())
    assert set(get_json(cluster, "/loki/api/v1/label/service_name/values")["data"]) == set(line_counts)
    for service, line_count in line_counts.items():
        selector = f'{{service_name="{service}"}}'
        series = get_json(cluster, "/loki/api/v1/series", **{"match[]": selector})["data"]
        assert {labels["service_name"] for labels in series} == {service}
        assert get_json(cluster, "/loki/api/v1/index/stats", query=selector)["entries"] == line_count


def test_tail_and_deletion_select_the_lines_of_a_query(cluster):
    for (label, value), cursor in cluster.tail_cursors.items():
        query = f'{{{label}="{value}"}}'
        expected = sorted(select_messages(cluster, "native", label, value))
        for parameters in [{"cursor": cursor, "wait": "0s"}, {"history": 1000}]:
            lines = get_json(cluster, "/api/v1/tail", query=query, **parameters)["lines"]
            assert sorted(line["message"] for line in lines) == expected, query
        dry_run = cluster.send_request("POST", "/api/v1/admin/delete", query=query, dry_run="true")
        assert dry_run.require_success().parse_json()["lines"] == len(expected), query


def test_only_the_routing_label_skips_shards(cluster):
    for value in VALUES:
        assert len(get_json(cluster, "/api/v1/query", query=f'{{service="{value}"}}')["positions"]) == 2
        assert len(get_json(cluster, "/api/v1/query", query=f'{{service_name="{value}"}}')["positions"]) == SHARD_COUNT


def test_loki_deletion_removes_the_lines_of_its_query(cluster):
    """This is the last test that reads the random lines."""
    for label, value in [("service", "a"), ("service_name", "b"), ("service_name_extracted", "c")]:
        selected = select_messages(cluster, "loki", label, value)
        assert selected
        lines = read_lines(cluster, "native", "{}")
        end = max(timestamp for labels in lines.values() for timestamp in labels["timestamp"])
        cluster.send_request("POST", "/loki/api/v1/delete", query=f'{{{label}="{value}"}}', start=1,
                             end=end[:-2] + "9Z").require_success()
        last_messages = {message for message, labels in lines.items() if end in labels["timestamp"]}
        assert set(read_lines(cluster, "native", "{}")) - last_messages == set(lines) - selected - last_messages


@pytest.mark.parametrize(("attributes", "expected"), [([], 1), ([{"key": "flags", "value": {"intValue": 7}}], 7)])
def test_otlp_flags_have_lokis_name_unless_an_attribute_has_it(cluster, attributes, expected):
    message = f"flags {expected}"
    record = {"body": {"stringValue": message}, "flags": 1, "attributes": attributes}
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]})
    cluster.send_request("POST", "/v1/logs", body.encode(), JSON_HEADERS).require_success()
    assert set(read_lines(cluster, "loki", f'{{}} | flags="{expected}" | trace_flags="1"')) == {message}
