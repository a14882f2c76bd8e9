"""Ordinary clients offer three times what their gateways' links carry, in large batches on ever more connections."""

import statistics
import time

from .experiment import Experiment, Layout, Scenario
from .overload_recovery import expect_recovery_from_flood
from .recorder import RecorderOptions

LINK_MEGABITS = 200
GATEWAY_COUNT = 2
LINE_BYTES = 245
LINK_LINES_PER_SECOND = GATEWAY_COUNT * LINK_MEGABITS * 1_000_000 // 8 // LINE_BYTES
NORMAL_RATE = 0.2 * LINK_LINES_PER_SECOND
BATCH_FLAGS = "--senders 200 --batch-lines 6000 --services 3000"
FLOOD_FACTOR = 15
FLOOD_START_SECONDS = 5
# A gateway's link also carries the rows of its own replicas.
MIN_GOODPUT_FRACTION = 0.4


def run_upload_flood(experiment: Experiment) -> None:
    flood_seconds = 6 if experiment.settings.is_short else 40
    urls = experiment.cluster.urls[-GATEWAY_COUNT:]
    flags = (f"--rate {NORMAL_RATE} {BATCH_FLAGS} "
             f"--burst-factor {FLOOD_FACTOR} --burst-start {FLOOD_START_SECONDS}s --burst-duration {flood_seconds}s "
             "--retry-period 3m")
    with experiment.run_benchmark("load", flags, urls) as report:
        time.sleep(FLOOD_START_SECONDS + flood_seconds + 1)
    goodputs = [second["acknowledged_lines"] / LINK_LINES_PER_SECOND for second in report["timeline"]]
    means = [statistics.mean(goodputs[index:index + 10]) for index in range(0, len(goodputs), 10)]
    second_half = goodputs[FLOOD_START_SECONDS + flood_seconds // 2:FLOOD_START_SECONDS + flood_seconds]
    experiment.figures |= {"goodput_by_10_seconds": [round(mean, 2) for mean in means], "counters": report["counters"]}
    experiment.expect_at_most("unused_link_fraction", 1 - statistics.mean(second_half), 1 - MIN_GOODPUT_FRACTION,
                              is_speed=True)
    experiment.expect_at_most("unacknowledged_lines", report["counters"]["unacknowledged_lines"], 0)
    expect_recovery_from_flood(experiment, f"--rate {NORMAL_RATE} {BATCH_FLAGS}",
                               f"--rate {FLOOD_FACTOR * NORMAL_RATE} {BATCH_FLAGS}", urls)


UPLOAD_FLOOD = Scenario("large uploads at three times the rate of the gateways' links",
                        lambda _: Layout(6, 12, "--threads 2 --receive-buffer 256MiB", has_machines=True,
                                         link_megabits=LINK_MEGABITS, shards_per_group=1,
                                         recorder_options=RecorderOptions(1, 1)), run_upload_flood)
