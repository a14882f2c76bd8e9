"""Shared by the tests of the search page."""

import json

MESSAGES = "#lines .message"


def insert_lines(cluster, lines, *flags, **environment):
    cluster.run_command("insert", *flags, stdin="\n".join(map(json.dumps, lines)).encode(), **environment)
