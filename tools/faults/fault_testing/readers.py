"""The read operations of the recorder. Each returns one Read record."""

import random
import time
from dataclasses import replace
from typing import Any, Callable

from harness import HttpClient, Response

from .bodies import summarize_line
from .history import NANOSECONDS_PER_SECOND, Read, get_time
from .responses import describe_request

TAIL_LIMIT = 50
SECONDS_PER_DAY = 86400


def _add_response(read: Read, response: Response) -> Read:
    read = replace(read, **vars(describe_request(response)) | {"start_time": read.start_time})
    if response.is_ok:
        read.page_positions = read.page_positions + [response.parse_json().get("positions", {})]
        read.lines += map(summarize_line, response.parse_json().get("lines", []))
    return read


def _get_parameters(read: Read, query: str) -> dict[str, Any]:
    parameters: dict[str, Any] = {"query": query}
    if read.local_shard is not None:
        parameters |= {"local": "true", "shard": read.local_shard}
    if read.allows_stale:
        parameters["allow_stale"] = "true"
    if read.min_positions:
        parameters["min_positions"] = ",".join(f"{shard}:{value}" for shard, value in read.min_positions.items())
    return parameters


def read_lines(client: HttpClient, read: Read, page_size: int, choose_url: Callable[[], str]) -> Read:
    parameters: dict[str, Any] = _get_parameters(read, f'{{service="{read.service}"}}') | {
        "start": read.range_start, "end": read.range_end, "limit": page_size, "provenance": "true",
        "direction": "forward" if read.is_forward else "backward"}
    while True:
        response = client.get(choose_url(), "/api/v1/query", **parameters)
        read = _add_response(read, response)
        if not response.is_ok or response.parse_json()["next_cursor"] is None:
            return read
        parameters["cursor"] = response.parse_json()["next_cursor"]


def _read_metric(client: HttpClient, read: Read, query: str, evaluation_time: int) -> Read:
    response = client.get(read.url, "/api/v1/query", time=evaluation_time, **_get_parameters(read, query))
    read = _add_response(read, response)
    if response.is_ok:
        read.counts = {series["labels"].get("body_id", ""): series["values"][0][1]
                       for series in response.parse_json()["series"]}
    return read


def read_counts(client: HttpClient, read: Read) -> Read:
    """The range of `read` must be a whole number of seconds long."""
    seconds = (read.range_end - read.range_start) // NANOSECONDS_PER_SECOND
    query = f'sum by (body_id) (count_over_time({{service="{read.service}"}}[{seconds}s]))'
    return _read_metric(client, replace(read, kind="count"), query, read.range_end - 1)


def read_row_count(client: HttpClient, read: Read) -> Read:
    """Counts every row of one replica, including those of other writers, within 15 days of now."""
    evaluation_time = int(get_time() + 15 * SECONDS_PER_DAY) * NANOSECONDS_PER_SECOND
    return _read_metric(client, replace(read, kind="row_count"), "sum(count_over_time({}[30d]))", evaluation_time)


def read_tail(client: HttpClient, service: str, urls: list[str], duration: float, generator: random.Random) -> Read:
    """Sends each poll to a random node, for `duration` and then until a poll has drained the backlog."""
    read = Read("", get_time(), 0, kind="tail", service=service, allows_stale=True)
    parameters: dict[str, Any] = {"query": f'{{service="{service}"}}', "provenance": "true", "limit": TAIL_LIMIT,
                                  "wait": "1s"}
    while True:
        response = client.get(generator.choice(urls), "/api/v1/tail", **parameters)
        read = _add_response(read, response)
        elapsed_time = get_time() - read.start_time
        if response.is_ok:
            parameters["cursor"] = response.parse_json()["next_cursor"]
            if elapsed_time > duration and len(response.parse_json()["lines"]) < TAIL_LIMIT:
                return read
        elif elapsed_time > 3 * duration:
            return read
        else:
            time.sleep(0.1)
