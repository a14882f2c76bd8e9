"""The check that goodput returns after an overload, while the normal load continues."""

import time
from contextlib import contextmanager
from typing import Iterator

from .experiment import Experiment

WARM_UP_SECONDS = 3
FLOOD_SECONDS = 20
RECOVERY_SECONDS = 10
OBSERVED_SECONDS = 6
MAX_ACKNOWLEDGEMENT_MS = 2500


@contextmanager
def expect_recovery(experiment: Experiment, normal_flags: str, urls: list[str] | None = None) -> Iterator[None]:
    """Runs a normal load during and after the block, which is the overload.

    The load is open-loop, so its goodput has returned once every batch that falls due is acknowledged in time.
    """
    with experiment.run_benchmark("normal", f"{normal_flags} --retry-period 2m", urls) as report:
        time.sleep(WARM_UP_SECONDS)
        yield
        end_time = time.time()
        time.sleep(RECOVERY_SECONDS + OBSERVED_SECONDS)
    inserts = {second["unix_time"]: second["latencies"] for second in report["timeline"]}

    def is_on_time(unix_time: int) -> bool:
        maxima = [summary["max_ms"] for name, summary in inserts.get(unix_time, {}).items() if "insert" in name]
        return max(maxima, default=0) <= MAX_ACKNOWLEDGEMENT_MS

    seconds = range(int(end_time), int(end_time) + RECOVERY_SECONDS + OBSERVED_SECONDS)
    experiment.expect(any(inserts.get(second) for second in seconds[RECOVERY_SECONDS:]), "the normal load has ended")
    recovery_time = max((second + 1 for second in seconds if not is_on_time(second)), default=end_time)
    experiment.expect_at_most("recovery_seconds", recovery_time - end_time, RECOVERY_SECONDS, is_speed=True)
    experiment.expect_at_most("unacknowledged_normal_lines", report["counters"]["unacknowledged_lines"], 0)


def expect_recovery_from_flood(experiment: Experiment, normal_flags: str, flood_flags: str,
                               urls: list[str] | None = None) -> None:
    """The flood's clients are killed, because their retries would prolong it. A short run has no limit to check."""
    if experiment.settings.is_short:
        return
    with expect_recovery(experiment, normal_flags, urls):
        with experiment.start_benchmark("flood", flood_flags, urls) as flood:
            time.sleep(FLOOD_SECONDS)
            flood.kill()
    log = (experiment.settings.output_directory / "flood.log").read_text()
    experiment.expect("status 503" in log, "the second flood did not overload the cluster")
