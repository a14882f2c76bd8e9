"""Waits for conditions."""

import math
import time
from typing import Callable

from .commands import ScenarioError


def poll_until(condition: Callable[[], object], timeout: float, interval: float = 0.2) -> float:
    """Returns the seconds until `condition` held, or infinity after `timeout` seconds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout:
            return math.inf
        time.sleep(interval)
    return time.monotonic() - start_time


def wait_until(condition: Callable[[], object], timeout: float, description: str, interval: float = 0.1) -> float:
    """Like poll_until, but a timeout raises ScenarioError."""
    if (seconds := poll_until(condition, timeout, interval)) == math.inf:
        raise ScenarioError(f"timeout of {timeout} s while waiting until {description}")
    return seconds
