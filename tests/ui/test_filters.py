"""A search or a filter selects the lines that the page has shown or counted for it."""

import itertools
import json
import random
import re
import time

import pytest
from local_cluster import ROOT, LocalCluster, wait_until
from search_helpers import MESSAGES, call_function, insert_lines

BASE_PORT = 11300
TIED_SECONDS = int(time.time()) - 60


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("filters"), BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        yield cluster


def push_lines(cluster, stream, messages):
    values = [[str(time.time_ns()), message] for message in messages]
    response = cluster.send_request("POST", "/loki/api/v1/push", json.dumps(
        {"streams": [{"stream": stream, "values": values}]}), {"Content-Type": "application/json"})
    assert response.status == 204


@pytest.mark.parametrize("text, line", [("Checkout", {"service": "eu-checkout-1"}), ("trace", {"level": "trace"}),
                                        ("job-20270108", {"service": "job-20270108"})])
def test_text_is_found_in_the_service_and_the_level(cluster, open_search, browser, text, line):
    insert_lines(cluster, [{**line, "message": "built in"}] * 300 + [{"message": "other", "level": "info"}])
    insert_lines(cluster, [{**line, "message": text}, {"message": "field", "detail": text}])
    for parameters in [{"live": "true"}, {}]:
        open_search(query=text, **parameters)
        browser.wait_for_texts("#total", ["302 lines"])
        browser.wait_for_substring(MESSAGES, f"field{text}built in")
    browser.click_element(".line:nth-child(2) summary")
    browser.click_element('[aria-label="Only lines with this value: service"]')
    browser.wait_for_texts("#total", ["301 lines" if "service" in line else "302 lines"])


def test_an_id_is_found_after_an_escape_or_a_colour_code(cluster, open_search, browser):
    identifier = "7c1e55aa90b3d2f4"
    prefixes = ["a\n", "\t", "\x01", "\x1b[31m", "\x1b[1;38;5;208m", "\x1b[K", 'msg="a\\n']
    texts = [f"{prefix}{identifier}\x1b[0m" for prefix in prefixes]
    insert_lines(cluster, [line for text in [*texts, f"31m{identifier}"]
                           for line in ({"message": text}, {"detail": text}, {"errors": [text]})])
    open_search(query=identifier.upper())
    browser.wait_for_texts("#total", [f"{3 * len(texts)} lines"])


@pytest.mark.parametrize("query", ['sum by (service) (rate{level="error"}[1m])', 'sum by (service) ({level="error"})',
                                   'service="api"}', 'count_over_time(service="api"[5m])', 'rat({level="error"})',
                                   'sm by (a) (rat({level="error"}))', "{service}", '{level} |= "x"'])
def test_malformed_logql_is_a_syntax_error(open_search, browser, query):
    open_search(query=query)
    browser.wait_for_texts("#notice strong, .empty-state h2", ["The query is invalid"])


def test_text_that_resembles_a_function_stays_text(open_search, browser):
    open_search()
    for text in ["count(*)", "max(a, b)", "sum({a: 1})", 'User{name="ann"}', 'service="api"', "rate limit [5m]"]:
        assert call_function(browser, "search/query_input", "isPlainText", text), text


@pytest.mark.parametrize("parser, message", [("json", '{"service": "inner", "level": "NOTICE"}'),
                                             ("logfmt", "service=inner level=NOTICE")])
def test_a_parsed_level_filters_after_its_parser_and_a_parsed_service_is_no_service(cluster, open_search, browser,
                                                                                    parser, message):
    push_lines(cluster, {"app": f"{parser}-app"}, [message] * 3 + ["other"])
    open_search(query=f'{{app="{parser}-app"}} | {parser}')
    browser.wait_for_texts("#total", ["4 lines"])
    browser.wait_for_texts(f'#fields [title="Only {parser}-app"] + span', ["4"])
    browser.wait_for_texts('#fields [title="Only NOTICE"] + span', ["3"])
    browser.click_element('#fields [title="Only NOTICE"]')
    browser.wait_for_texts("#total", ["3 lines"])


def test_a_filter_keeps_the_matchers_before_a_stage_that_changes_labels(open_search, browser):
    open_search()
    query = '{pod="a"} | host="b" | label_format pod=host'
    assert call_function(browser, "search/logql", "addFilter", f'{query} | pod="c"', "pod", "=", "b") == (
        f'{query} | pod="b"')


def test_surrounding_lines_of_a_parsed_line_are_those_of_its_stored_service(cluster, open_search, browser):
    messages = ["before", "service=parsed level=WARNING host=a", "after"]
    push_lines(cluster, {"app": "context"}, messages)
    open_search(query='{app="context"} | logfmt | host="a"')
    browser.click_element(".line summary")
    browser.click_button("Surrounding lines")
    browser.wait_for_texts("#context :is(h2, .message, [role=status])", ["Surrounding lines of context", *messages, ""])
    browser.click_element("#context option:last-child")
    browser.wait_for_substring("#context [role=status]", "its neighbours may be missing")


@pytest.mark.parametrize(("selector", "expected"), [
    ('service="cart"', "cart"), ('service="shop"', "shop"), ('service=~"cart|shop"', "all services")])
def test_surrounding_lines_do_not_guess_a_dropped_service(cluster, open_search, browser, selector, expected):
    timestamp, message = int(time.time()) - 5, f"timeout for {expected}"
    insert_lines(cluster, [{"timestamp": timestamp, "service": name, "message": message}
                           for name in 250 * ["cart"] + 250 * ["shop"]])
    open_search(query=f'{{{selector}}} |= "{message}" | keep level')
    browser.click_element(".line summary")
    browser.click_button("Surrounding lines")
    browser.wait_for_texts("#context h2", [f"Surrounding lines of {expected}"])


@pytest.mark.parametrize("query, index", [
    ("TRACE", 4), ('{service="NAME"} | trace_id=""', 1), ('{service="NAME"} | logfmt | trace_id="TRACE"', 4),
    ('{service="NAME"} | logfmt | trace_id=""', 1), ('{service="NAME"} | trace_id="TRACE" | drop trace_id', 4)])
@pytest.mark.parametrize("direction", ["forward", "backward"])
def test_surrounding_lines_tell_apart_lines_that_differ_in_one_field(cluster, open_search, browser, query, index,
                                                                     direction):
    name = f"twins{time.time_ns()}"
    trace_id = name[::-1]
    messages = ["first", "twin", "second", "third", "twin", "last"]
    fields = [{} if row == 1 else {"trace_id": trace_id if row == 4 else f"other{row}"} for row in range(6)]
    insert_lines(cluster, [{"timestamp": TIED_SECONDS, "service": name, "message": message, **fields[row]}
                           for row, message in enumerate(messages)])
    open_search(query=query.replace("NAME", name).replace("TRACE", trace_id), direction=direction)
    browser.wait_for_texts(MESSAGES, ["twin"])
    browser.press_keys("jc")
    browser.wait_for_texts("#context .message", messages)
    assert browser.get_texts("#context .target ~ .line .message") == messages[index + 1:]
    assert browser.get_texts("#context [role=status]") == [""]


def test_surrounding_lines_say_when_the_query_has_made_the_line_ambiguous(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": TIED_SECONDS, "service": "ambiguous", "message": "twin", "host": host}
                           for host in "ab"])
    open_search(query='{service="ambiguous"} | logfmt | host="a" | drop host')
    browser.wait_for_texts(MESSAGES, ["twin"])
    browser.press_keys("jc")
    browser.wait_for_substring("#context [role=status]", "it may be one of those")


def test_a_repeated_key_shows_and_copies_both_values(cluster, open_search, browser):
    members = r'"tag":"first","tag":"second","2":"a\\","1":{"x":"\",{","x":[1,{"y":1,"y":2}]},"empty":{}'
    cluster.run_command("insert", stdin=f'{{"service":"repeated","message":"m",{members}}}'.encode())
    open_search(query='{service="repeated"}')
    browser.click_element(".line summary")
    browser.wait_for_texts('[data-label^="tag"] :is(.field-name, .field-value)',
                           ["tag_raw", "first", "tag", "second"])
    assert browser.get_texts('[data-label^="_1_x"] .field-value') == ['",{', '[1,{"y":1,"y":2}]']
    browser.click_element(".copy-json")
    shown_members = members.replace('"tag"', '"tag_raw"', 1).replace('"x"', '"x_raw"', 1)
    assert browser.read_clipboard().endswith(f"{shown_members}}}")
    browser.click_button("Surrounding lines")
    browser.wait_for_texts("#context :is(.message, [role=status])", ["m", ""])


@pytest.mark.parametrize("title, expected_message", [("Only lines with this value", "both"),
                                                     ("Exclude this value", "other")])
def test_a_field_that_shares_its_label_with_a_later_one_filters(cluster, open_search, browser, title, expected_message):
    insert_lines(cluster, [{"service": title, "message": "other", "a": {"b": "x+y"}},
                           {"service": title, "message": "both", "a": {"b": "x+"}, "a_b": "z"}])
    open_search(query=f'{{service="{title}"}}')
    browser.click_element(".line summary")
    browser.click_element(f'[aria-label="{title}: a_b"]')
    browser.wait_for_texts(MESSAGES, [expected_message])


def test_the_filter_of_a_shadowed_field_ignores_other_fields(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "shadowed", "message": "unrelated", "c": "x"},
                           {"service": "shadowed", "message": "other", "a": {"b": "y"}},
                           {"service": "shadowed", "message": "both", "a": {"b": "x"}, "a_b": "z"}])
    open_search(query='{service="shadowed"}')
    browser.click_element(".line summary")
    browser.click_element('[aria-label="Only lines with this value: a_b"]')
    wait_until(lambda: browser.get_texts(MESSAGES) in (["both"], ["both", "unrelated"]), "the filter is applied")
    assert browser.get_texts(MESSAGES) == ["both"]


def test_the_hint_normalises_a_level_as_the_node_does(cluster, open_search, browser):
    spellings = [name.upper() for name in re.findall(r'\{"(\w+)", \d\}', (ROOT / "src/ingest/level.cpp").read_text())]
    assert "FATAL" in spellings
    insert_lines(cluster, [{"service": "levels", "level": name, "message": name} for name in [*spellings, "AUDIT"]])
    open_search(query="service=levels level=FTL")
    browser.click_element("#hint button")
    browser.wait_for_substring(MESSAGES, "FTL")
    for line in cluster.export_lines("levels"):
        assert call_function(browser, "search/query_input", "suggestQuery", f"level={line['message']}") == (
            f'{{level="{line["level"]}"}}')


@pytest.mark.parametrize("stage", ["drop pod", "keep pod, app", "KEEP pod, app"])
def test_exclusion_by_path_parses_after_a_list_of_labels(cluster, open_search, browser, stage):
    open_search()
    field = {"label": "a", "text": "b", "name": "a", "isShadowed": True}
    query = call_function(browser, "search/logql", "addFieldFilter", "{} | " + stage, field, "!=")
    cluster.send_request("GET", "/api/v1/query", query=query).require_success()


def test_exclusion_of_a_field_that_is_named_like_a_parser(cluster, open_search, browser):
    names = ["json", "LOGFMT", "unpack", "decolorize"]
    insert_lines(cluster, [{"service": "stages", "message": message, **dict.fromkeys(names, value)}
                           for message, value in [("kept, flag=true", "false"), ("excluded", "true")]])
    open_search()
    for name, operator in itertools.product(names, ["!=", "!~"]):
        query = call_function(browser, "search/logql", "addFilter", '{service="stages"}', name, operator, "true")
        lines = cluster.send_request("GET", "/api/v1/query", query=query).require_success().parse_json()["lines"]
        assert [line["message"] for line in lines] == ["kept, flag=true"], query


@pytest.mark.parametrize("stage", ["drop pod", "keep zone"])
def test_replaced_filter_after_a_list_of_labels_leaves_a_line_filter_intact(cluster, open_search, browser, stage):
    insert_lines(cluster, [{"service": stage, "message": message, "zone": "b"} for message in ["kept", "noise"]])
    open_search()
    query = f'{{service="{stage}"}} | {stage} | zone="a" != "noise"'
    query = call_function(browser, "search/logql", "addFilter", query, "zone", "=", "b")
    lines = cluster.send_request("GET", "/api/v1/query", query=query).require_success().parse_json()["lines"]
    assert [line["message"] for line in lines] == ["kept"], query


LINE_COUNT = 24
NAMES = ["service", "service_name", "service.name", "service_raw", "level", "detected_level", "level_raw", "message",
         "message_raw", "timestamp", "app", "app_extracted"]
# Returns each filter of one line's fields whose = excludes that line, or whose != keeps it.
LIST_WRONG_FILTERS = """return (async (query, index) => {
  const { fetchLines, listFields, resolveField } = await import("/ui/search/log_line.js");
  const { addFieldFilter } = await import("/ui/search/logql.js");
  const search = { form: { query }, signal: new AbortController().signal };
  const readLines = async (query) => (await fetchLines("query", { query, limit: 1000 }, search.signal)).lines;
  const wrongFilters = [];
  for (const line of (await readLines(query)).slice(index, index + 1)) {
    for (const field of listFields(line).filter(({ name }) => !["timestamp", "message", "case"].includes(name))) {
      const resolvedField = await resolveField(line, field, search);
      for (const operator of ["=", "!="]) {
        const filter = addFieldFilter(query, resolvedField, operator);
        const isKept = (await readLines(filter)).some(({ timestamp }) => timestamp === line.timestamp);
        if (isKept !== (operator === "=")) wrongFilters.push([field.name, filter, line.json]);
      }
    }
  }
  return wrongFilters;
})(...arguments)"""


def insert_irregular_line(cluster, generator):
    names = generator.sample(NAMES, 3)

    def draw_fields():
        return {name: generator.choice(["a", "b", "WARN", "", "unknown"]) for name in names if generator.random() < 0.6}

    def list_attributes(fields):
        return [{"key": name, "value": {"stringValue": value}} for name, value in fields.items()]

    time_ns, message, fields = str(time.time_ns()), json.dumps(draw_fields()), draw_fields() | {"case": "names"}
    record = {"timeUnixNano": time_ns, "body": {"stringValue": message}, "attributes": list_attributes(fields)}
    path, body = generator.choice([
        ("/api/v1/insert", {"service": "a", **fields, "message": message, "timestamp": time_ns}),
        ("/loki/api/v1/push", {"streams": [{"stream": {"pod": "p", **draw_fields()},
                                            "values": [[time_ns, message, fields]]}]}),
        ("/v1/logs", {"resourceLogs": [{"resource": {"attributes": list_attributes({"service.name": "a"})},
                                        "scopeLogs": [{"logRecords": [record]}]}]})])
    cluster.send_request("POST", path, json.dumps(body), {"Content-Type": "application/json"}).require_success()


def test_the_filter_of_a_field_named_like_a_built_in_label_selects_its_line(cluster, open_search, browser):
    generator = random.Random(10)
    for _ in range(LINE_COUNT):
        insert_irregular_line(cluster, generator)
    open_search()
    browser.wait_for_substring("#total", "line")
    query = '{} | case="names"'
    assert len(cluster.send_request("GET", "/api/v1/query", query=query).parse_json()["lines"]) == LINE_COUNT
    for stage, index in itertools.product(["", " | json"], range(LINE_COUNT)):
        assert browser.run_script(LIST_WRONG_FILTERS, query + stage, index) == []
