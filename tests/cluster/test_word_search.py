"""What --word takes for a whole word, in queries and in deletions."""

import json

import pytest
from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster

TRACE_ID = "7c1e55aa90d3b2f4"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("words"), 16100) as running_cluster:
        yield running_cluster


def insert_values(cluster, service, values):
    lines = [json.dumps({"service": service, "message": "event", "value": value}) for value in values]
    cluster.run_command("insert", stdin="\n".join(lines).encode())


def find_values(cluster, service, word):
    output = cluster.run_command("query", f'{{service="{service}"}}', "--word", word, "--forward").stdout
    return [json.loads(line)["value"] for line in output.splitlines()]


@pytest.mark.parametrize(("service", "word", "matches", "others"), [
    ("accent", "Zoë", ["Zoë", "«Zoë»"], ["Zoëlla", "éZoë"]),
    ("ascii", "Andr", ["by Andr.", "用户Andr登录"], ["André", "Andr\u0301"]),
    ("cyrillic", "Петр", ["Петр вошел"], ["Петров"]),
    ("array", "bob", [["a\nbob"], ["a\tbob"], ["a\x00bob"]], [["C:\\nbob"], "C:\\nbob"]),
    ("letter", "nora", [["nora"]], [["a\nora"]]),
    ("backslash", "CORP\\bob", [["CORP\\bob"], "CORP\\bob"], [["CORP\\bobby"]]),
    ("indexed", TRACE_ID, [[f"a\n{TRACE_ID}"]], [f"n{TRACE_ID}"]),
    ("colour", "bob", ["\x1b[1;31mbob\x1b[0m", ["\x1b[31mbob"]], ["31mbob"]),
])
def test_query_and_deletion_match_exactly_the_whole_word(cluster, service, word, matches, others):
    insert_values(cluster, service, matches + others)
    assert find_values(cluster, service, word) == matches
    cluster.run_command("admin", "delete", f'{{service="{service}"}}', "--word", word, "--yes")
    assert [line["value"] for line in cluster.export_lines(service)] == others


def test_deletion_finds_an_id_after_a_colour_code(cluster):
    insert_values(cluster, "deleted", [f"\x1b[36m{TRACE_ID}"])
    cluster.run_command("admin", "delete", '{service="deleted"}', "--word", TRACE_ID, "--yes")
    assert cluster.export_lines("deleted") == []


@known_bug("the id index joins the end of a colour code to the id after it")
def test_query_finds_an_id_after_a_colour_code(cluster):
    values = [f"\x1b[36m{TRACE_ID}"]
    insert_values(cluster, "queried", values)
    actual = find_values(cluster, "queried", TRACE_ID)
    with expect_known_bug():
        assert actual == values
