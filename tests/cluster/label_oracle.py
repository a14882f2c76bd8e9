"""Seeded lines whose names conflict, and the labels that a scan of all shards displays for them."""

import json
import re
import time
from collections import defaultdict

VALUES = ["a", "b", "c", "d"]
NAMES = ["service", "service", "service_name", "service_name", "service.name", "service_raw", "service_name_extracted",
         "level", "message", "timestamp", "host", "host", "host_raw", "app"]
JSON_HEADERS = {"Content-Type": "application/json"}


def draw_members(random, nesting_depth=0):
    def draw_value():
        if nesting_depth > 0 and random.random() < 0.25:
            return dict([(random.choice(["name", "host"]), random.choice(VALUES)),
                         *draw_members(random, nesting_depth - 1)[:1]])
        return random.choice(VALUES)
    return [(random.choice(NAMES), draw_value()) for _ in range(random.randrange(4))]


def encode_attributes(members):
    return [{"key": key, "value": {"kvlistValue": {"values": encode_attributes(value.items())}}
             if isinstance(value, dict) else {"stringValue": value}} for key, value in members]


def insert_random_line(cluster, random, message, name="node-0"):
    time_ns = str(time.time_ns())
    protocol = random.choice(["native", "loki", "otlp"])
    if protocol == "native":
        members = [("timestamp", time_ns), ("message", message), ("service", random.choice(VALUES)),
                   *draw_members(random, 2)]
        path, body = "/api/v1/insert", "{" + ",".join(f'"{key}":{json.dumps(value)}' for key, value in members) + "}"
    elif protocol == "loki":
        stream = {"stream": dict(draw_members(random)), "values": [[time_ns, message, dict(draw_members(random, 1))]]}
        path, body = "/loki/api/v1/push", json.dumps({"streams": [stream]})
    else:
        record = {"timeUnixNano": time_ns, "body": {"stringValue": message},
                  "attributes": encode_attributes(draw_members(random, 2))}
        resource = [("service.name", random.choice(VALUES))][:random.randrange(3)] + draw_members(random, 2)
        path, body = "/v1/logs", json.dumps({"resourceLogs": [
            {"resource": {"attributes": encode_attributes(resource)}, "scopeLogs": [{"logRecords": [record]}]}]})
    cluster.send_request("POST", path, body.encode(), JSON_HEADERS, name).require_success()


def make_unique_dict(members):
    assert len(dict(members)) == len(members), f"duplicate key in {members}"
    return dict(members)


def get_json(cluster, path, name="node-0", **parameters):
    response = cluster.send_request("GET", path, name=name, **parameters).require_success()
    return json.loads(response.body, object_pairs_hook=make_unique_dict)


def list_leaves(members, prefix=""):
    for key, value in members.items():
        label = prefix + re.sub(r"\W", "_", key)
        yield from list_leaves(value, label + "_") if isinstance(value, dict) else [(label, value)]


def read_lines(cluster, dialect, query, name="node-0"):
    """Returns each line's message, with the set of values that the line displays under each label name."""
    if dialect == "native":
        lines = [(line["message"], line) for line in
                 get_json(cluster, "/api/v1/query", name, query=query, limit=5000)["lines"]]
    else:
        streams = get_json(cluster, "/loki/api/v1/query_range", name, query=query, limit=5000)["data"]["result"]
        lines = [(message, stream["stream"]) for stream in streams for _, message in stream["values"]]
    labels = {message: defaultdict(set) for message, _ in lines}
    assert len(labels) == len(lines), "a line is duplicated"
    for message, line in lines:
        for label, value in list_leaves(line):
            labels[message][label].add(value)
    return {message: dict(line_labels) for message, line_labels in labels.items()}
