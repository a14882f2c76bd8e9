"""What --word takes for a whole word, in queries and in deletions."""

import json

import pytest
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
    ("text", "bob", [json.dumps({"error": "a\nbob"})], [json.dumps({"path": "C:\\nbob"}), "[C:\\nbob]"]),
    ("embedded", "bob",
     ['{"a":"b\\nbob"}\n', 'stdout F { "a": "b\\tbob" } end', 'got ["a\\nbob"]',
      'x=1 body=' + json.dumps('{"a":"b\\nbob"}')],
     ['open "C:\\nbob" {"a":"b"}', 'path="C:\\Users\\nbob"', 'path="C:\\\\nbob"', 'x="a" C:\\nbob']),
    ("prefixed", TRACE_ID, [f' {{"a":"b\\n{TRACE_ID}"}}'], [f'msg="n{TRACE_ID}"']),
    ("unicode", "Ren", ['{"a":"Ren \\u00e9"}'], ['{"a":"Ren\\u00e9e"}', json.dumps({"a": '{"a":"Ren\\u00e9e"}'})]),
    ("escaped-letter", "José", ['{"a":"Jos\\u00e9"}', 'a="Jos\\u00E9"'], ['{"a":"Jos\\u00e9phine"}']),
    ("escaped-bracket", "bob", ['{"a":"\\u003cbob\\u003e"}', '{"a":"\\u201cbob"}'], ['{"a":"\\u00e9bob"}']),
    ("escaped-id", TRACE_ID, [f'{{"a":"\\u0026{TRACE_ID}"}}'], [f"u0026{TRACE_ID}"]),
    ("han-id", TRACE_ID, [json.dumps({"a": f"订单号{TRACE_ID}"})], [json.dumps({"a": f"é{TRACE_ID}"})]),
    ("escaped-pair", f"id={TRACE_ID}", [f'{{"a":"id\\u003D{TRACE_ID}"}}'], ["id"]),
    ("stored-escape", "Jos\\u00e9e", ['{"a":"Jos\\u00e9e"}'], ["Josée"]),
    ("nested", "bob", [json.dumps({"a": '{"b":"c\\nbob"}'}), ['{"b":"c\\tbob"}']],
     [json.dumps({"a": '{"b":"C:\\\\nbob"}'})]),
    ("bracketed", "smith", ['[INFO] got {"a":"b\\nsmith"} []'],
     ['[INFO] "main" accepted CORP\\tsmith [] []', '{"a":1} C:\\Users\\bsmith {"b":"\\n"}']),
    ("closed-bracket", "bob",
     ['[1] {"a":"b\\nbob"}', 'got ["a" "b\\nbob"]', '[["a"] "b\\nbob"]', '":{"a":1}},"b":"c\\nbob"}',
      '[1] "a" ["b\\nbob"]', '[1] "to \\u003cbob\\u003e" [2]',
      '[10:00] ' + json.dumps('{"a":"b\\nbob"}') + ' [200]', 'sshd[12]: ' + json.dumps('["\\tbob"]') + ' []'],
     ['["main"] "CORP\\nbob', '[2027-01-08 10:00:00] "CORP\\nbob" [200]', '{"a":1} "CORP\\nbob" {}',
      'sshd[12]: "CORP\\nbob" []', '["a\\nb"] "c" "CORP\\nbob" [1]']),
    ("truncated", "bob",
     ['{"a":"b","c":"d\\nbob\\nali', ' {"a":{"b":"\\tbob \\', '{"a":"\\nbob \\u00', '["a\\nbob', '["a\\nbob","b',
      '{"a":["/b\\nbob", ', '["a","b\\nbob\n', '{"a":"wait... b=1\\nbob...', ['{"a":"b\\nbob'], '{"a":[17,"b\\nbob',
      '{"a":["b\\nbob",{"c":tr', json.dumps({"a": '{"b":"c\\nbob'}), json.dumps({"a": '{"b":"c\\nbob"}'})[:-5]],
     ['{"a":"C:\\\\nbob', '{"a":"C:\\Users\\nbob',
      'expected ",", ":" from CORP\\nbob', '[1] "CORP\\nbob', '[1], "CORP\\nbob', '[2027-01-08 10:00 "CORP\\nbob',
      '{"a":"b\nC:\\nbob']),
    ("truncated-id", TRACE_ID, [f'{{"a":"b\\n{TRACE_ID} c'], [f'{{"a":"b n{TRACE_ID} c']),
    ("account-name", "nsmith", ['Account="CORP\\nsmith"'], ['Account="CORP\\smith"']),
    ("bare-token", "bob", ['{"a":[REDACTED],"b":"c\\nbob"}', '{"a":nan, "b":["\\tbob"]}', '{"b":"c\\nbob","trunc'],
     ['{"a":nan,"b":"C:\\\\nbob"}', 'cannot open "file": "C:\\nbob"']),
    ("letter", "nora", [["nora"]], [["a\nora"]]),
    ("backslash", "CORP\\bob", [["CORP\\bob"], "CORP\\bob"], [["CORP\\bobby"]]),
    ("indexed", TRACE_ID, [[f"a\n{TRACE_ID}"]], [f"n{TRACE_ID}"]),
    ("hangul", "alice", ["alice님이", "사용자alice"], ["aliceé"]),
    ("prolonged", "alice", ["ユーザーalice", "ﾕｰｻﾞｰalice", "ホンタ\u3099alice"], ["malice"]),
    ("caseless", "alice", ["ผู้ใช้alice", "ຜູ້ໃຊ້alice", "អ្នកalice", "وalice", "⚠\ufe0falice"], ["aliceы"]),
    ("korean", "김민", ["김민 로그인", "by김민"], ["김민수", "김민2"]),
    ("han", "田中", ["ユーザー田中さん"], ["田中村"]),
    ("katakana", "ユーザ", ["新ユーザが"], ["ユーザー"]),
    ("devanagari", "राम", ["राम आए"], ["रामा"]),
    ("colour", "bob", ["\x1b[1;31mbob\x1b[0m", ["\x1b[31mbob"]], ["31mbob"]),
])
def test_query_and_deletion_match_exactly_the_whole_word(cluster, service, word, matches, others):
    insert_values(cluster, service, matches + others)
    assert find_values(cluster, service, word) == matches
    cluster.run_command("admin", "delete", f'{{service="{service}"}}', "--word", word, "--yes")
    assert [line["value"] for line in cluster.export_lines(service)] == others


@pytest.mark.parametrize("word", ["carol", TRACE_ID])
def test_word_is_found_after_an_escape_in_a_json_message(cluster, word):
    message = json.dumps({"error": f"denied for\n{word}"})
    cluster.run_command("insert", stdin=json.dumps({"service": "body", "message": message, "value": word[0]}).encode())
    assert find_values(cluster, "body", word) == [word[0]]


@pytest.mark.parametrize("word", ["smith", TRACE_ID])
def test_word_after_an_ambiguous_escape_is_found_but_deleted_only_on_request(cluster, word):
    service = f"logfmt-{word}"
    certain = [f'Account="CORP\\{word}"']
    ambiguous = [f'msg="denied for\\n{word}"', f'Account="CORP\\n{word}"', f'a="C:\\t{word}\\" b="1"',
                 f'a=1 err="\\"b\\"\\r{word} c', f'stdout P {{"a":{{"b":"\\t{word} c',
                 f'got [1,"a\\n{word}",{{"b', f'rejected {{"name":"Jo... sent by CORP\\n{word}',
                 f'ran args=["backup... as CORP\\t{word}', f'body={{"name":"Jo... user=CORP\\n{word} agent="curl"',
                 f'got {{"/path":"denied for\\n{word}"... (cut)', f'stdout P {{"a":{{"b":"\\t{word} \\',
                 f'got ["a","b\\n{word}\n', f'stdout P {{"/path":"denied for\\n{word}',
                 f'args=["/bin/sh","-c","id\\n{word}', f'args=["./run","id\\n{word}', f'got ["\\t{word}',
                 f'<split sep="["/> body={{"user":"denied for\\n{word}', f'bad "a ["! args=["run","id\\n{word}',
                 f'expected "[". Sent by CORP\\n{word}', f'(expected "[") by CORP\\n{word}',
                 f'msg="expected [" user=CORP\\n{word}', f'got "{{" from CORP\\n{word}']
    others = [f'a="C:\\\\n{word}"', f'a="b" CORP\\n{word}', f'a="C:\\Users\\n{word}"', f'a="\\n{word}s"']
    # Without the certain line, only the index entries of the escapes lead to this part.
    insert_values(cluster, service, ambiguous + others)
    assert find_values(cluster, service, word) == ambiguous
    insert_values(cluster, service, certain)
    deletion = ["admin", "delete", f'{{service="{service}"}}', "--word", word, "--yes"]
    assert b"22 more lines stay" in cluster.run_command(*deletion).stderr
    assert [line["value"] for line in cluster.export_lines(service)] == ambiguous + others
    assert cluster.run_command(*deletion, "--ambiguous-escapes").stderr == b""
    assert [line["value"] for line in cluster.export_lines(service)] == others


@pytest.mark.parametrize("prefix", ["exec args=", 'sep="["/> ', 'msg="exec ', '{"a":1} '])
def test_word_is_found_in_truncated_embedded_json_with_any_first_string(cluster, prefix):
    service = f"cut-{prefix.encode().hex()}"
    starts = [start.replace("@", first_string) for first_string in ["run", "", "...", ":8080", " run", ","]
              for start in ['["@","id', '["@', '{"@":"id', '[null,["@"],"id', '{"@":["a]"],"":"id']]
    values = [f"{prefix}{start}\\nbob" for start in starts]
    insert_values(cluster, service, values)
    assert find_values(cluster, service, "bob") == values
    # Each has its own id, so that no line is found through another one in its granule.
    values = [f"{prefix}{start}\\t{TRACE_ID}{index}" for index, start in enumerate(starts)]
    insert_values(cluster, service, values)
    assert [find_values(cluster, service, f"{TRACE_ID}{index}") for index in range(len(starts))] == \
        [[value] for value in values]


def test_deletion_finds_an_id_after_a_colour_code(cluster):
    insert_values(cluster, "deleted", [f"\x1b[36m{TRACE_ID}"])
    cluster.run_command("admin", "delete", '{service="deleted"}', "--word", TRACE_ID, "--yes")
    assert cluster.export_lines("deleted") == []


def test_query_finds_an_id_after_every_control_sequence(cluster):
    codes = ["m", "0m", "01;31m", "38;5;009m", "38:5:255m", "38;2;1;2;199m", "K", "2K"]
    prefixes = [f"\x1b[{code}" for code in codes]
    # Each has its own id, so that no line is found through another one in its granule.
    for index, value in enumerate([*prefixes, ["\x1b[36m"], ["a\x00"], ["\x1f"]]):
        word = f"{TRACE_ID}{index}"
        values = [[value[0] + word] if isinstance(value, list) else value + word]
        insert_values(cluster, "queried", values)
        assert find_values(cluster, "queried", word) == values
