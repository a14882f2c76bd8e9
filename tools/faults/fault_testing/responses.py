"""Describes responses for the history and the report."""

from harness import Json, Response, ScenarioError

from .history import CLOCK_OFFSET, Request

# Above the documented 5 s within which an insert or a failing query is answered.
DEFAULT_TIMEOUT_SECONDS = 10.0


def parse_refusal(response: Response) -> Json:
    """Returns the JSON body of a failed request, or an empty object."""
    is_json = "json" in response.headers.get("Content-Type", "")
    return dict(response.parse_json()) if is_json and not response.is_ok else {}


def describe_request(response: Response) -> Request:
    request = Request(response.url, CLOCK_OFFSET + response.start_time, CLOCK_OFFSET + response.end_time,
                      response.status, has_retry_after="Retry-After" in response.headers)
    if response.status == 0:
        is_timeout = isinstance(response.transport_error, TimeoutError)
        request.error_code = "client_timeout" if is_timeout else "connection_failed"
        request.error_message = response.body.decode()
    elif isinstance(error := parse_refusal(response).get("error"), dict):
        request.error_code, request.error_message = error["code"], error["message"]
    return request


def get_percentile(values: list[float], fraction: float) -> float:
    if not values:
        raise ScenarioError(f"no sample for the percentile {fraction}")
    return round(sorted(values)[min(len(values) - 1, int(fraction * len(values)))], 4)
