"""Servers on two cores meet more than those sustain: a backlog after a restart, a flood of queries, or of inserts."""

import statistics
import time
from typing import Any

from .cluster import run_on_cores
from .experiment import Experiment, Layout, Scenario, Settings
from .overload_recovery import MAX_ACKNOWLEDGEMENT_MS, RECOVERY_SECONDS
from .recorder import RecorderOptions

SERVER_CORE_COUNT = 2
# A short run divides the rates, the shards and the durations by this.
SHORT_SCALE_DIVISOR = 5
# Acknowledgements arrive in bursts, so goodput is a mean over this long.
WINDOW_SECONDS = 5
MIN_PEAK_FRACTION = 0.8

Report = dict[str, Any]


def _scale(value: int, settings: Settings) -> int:
    return value // SHORT_SCALE_DIVISOR if settings.is_short else value


def _make_layout(node_count: int, settings: Settings) -> Layout:
    return Layout(node_count, _scale(60, settings), recorder_options=RecorderOptions(1, 1),
                  server_core_count=SERVER_CORE_COUNT)


def _select_seconds(report: Report, start_time: float, end_time: float) -> list[Report]:
    return [second for second in report["timeline"] if start_time <= second["unix_time"] < end_time]


def _list_goodputs(seconds: list[Report]) -> list[float]:
    """Lines a second, in the window that starts with each second."""
    counts = [second["acknowledged_lines"] for second in seconds]
    return [statistics.mean(counts[index:index + WINDOW_SECONDS])
            for index in range(max(1, len(counts) - WINDOW_SECONDS + 1))]


def _get_longest_acknowledgement_ms(seconds: list[Report]) -> float:
    return max((float(summary["max_ms"]) for second in seconds for name, summary in second["latencies"].items()
                if "insert" in name), default=0)


def _expect_goodput_returns(experiment: Experiment, name: str, seconds: list[Report], rate: int) -> None:
    """`seconds` start when the cause of the overload has ended."""
    goodputs = _list_goodputs(seconds)
    first_index = next((index for index, second in enumerate(seconds) if second["acknowledged_lines"] >= rate), 0)
    last_miss = max((index + 1 for index, goodput in enumerate(goodputs) if goodput < 0.9 * rate), default=0)
    experiment.expect_at_most(name, max(first_index, last_miss), RECOVERY_SECONDS, is_speed=True)


def run_restart_with_timeouts(experiment: Experiment) -> None:
    cluster, settings = experiment.cluster, experiment.settings
    rate = _scale(50_000, settings)
    flags = (f"--rate {rate} --senders 100 --query-rate {_scale(100, settings)} --faults --retry-period 30s "
             "--always-retry-on-timeout --timeout 1500ms")
    with experiment.run_benchmark("load", flags) as report:
        time.sleep(_scale(30, settings))
        with run_on_cores(cluster.server_cores), experiment.injector.stop_processes(cluster.get_processes()):
            time.sleep(_scale(10, settings))
        restart_time = time.time()
        time.sleep(_scale(60, settings))
        end_time = time.time()
    seconds = _select_seconds(report, restart_time, end_time - 1)
    _expect_goodput_returns(experiment, "seconds_until_goodput", seconds, rate)
    experiment.expect_at_most("insert_max_ms_after_30_seconds",
                              _get_longest_acknowledgement_ms(_select_seconds(report, restart_time + 30, end_time)),
                              MAX_ACKNOWLEDGEMENT_MS, is_speed=True)
    experiment.expect_at_most("unacknowledged_lines", report["counters"]["unacknowledged_lines"], 0, is_speed=True)


def run_query_flood(experiment: Experiment) -> None:
    settings = experiment.settings
    flags = f"--rate {_scale(100_000, settings)} --senders 200 --query-rate 20"
    flood_flags = "--rate 5000 --senders 10 --query-rate 5000 --query-timeout 5s"
    with experiment.run_benchmark("load", flags) as report:
        time.sleep(_scale(15, settings))
        start_time = time.time()
        with experiment.run_benchmark("flood", flood_flags) as flood:
            time.sleep(_scale(30, settings) + 2)
        time.sleep(_scale(10, settings))
    experiment.figures["flood_counters"] = flood["counters"]
    experiment.expect(settings.is_short or flood["counters"]["failed_queries"] > 0, "the flood overloaded nothing")
    experiment.expect_at_most("insert_max_ms",
                              _get_longest_acknowledgement_ms(_select_seconds(report, start_time, time.time())),
                              MAX_ACKNOWLEDGEMENT_MS, is_speed=True)
    experiment.expect_at_most("unacknowledged_lines", report["counters"]["unacknowledged_lines"], 0)


def run_insert_overload(experiment: Experiment) -> None:
    """The two factors are about two and four times the capacity. Clients give a batch up after 10 s."""
    settings = experiment.settings
    rate, burst_start, burst_seconds = _scale(120_000, settings), _scale(10, settings), _scale(30, settings)
    for factor in [10] if settings.is_short else [5, 10]:
        flags = (f"--rate {rate} --senders 400 --query-rate 20 --threads 4 --burst-factor {factor} --retry-period 10s "
                 f"--burst-start {burst_start}s --burst-duration {burst_seconds}s --max-pending 16GiB")
        with experiment.run_benchmark(f"factor-{factor}", flags) as report:
            time.sleep(burst_start + burst_seconds + _scale(35, settings))
        seconds, burst_end = report["timeline"], burst_start + burst_seconds
        overload = seconds[burst_start + 2:burst_end]
        goodput = statistics.mean(second["acknowledged_lines"] for second in overload)
        peak = max(*_list_goodputs(overload), rate)
        experiment.figures[f"factor_{factor}"] = {"goodput": round(goodput), "peak": round(peak)}
        experiment.expect_at_most(f"factor_{factor}_loss", 1 - goodput / peak, 1 - MIN_PEAK_FRACTION, is_speed=True)
        experiment.expect_at_most(f"factor_{factor}_failed_queries", report["counters"]["failed_queries"], 0,
                                  is_speed=True)
        _expect_goodput_returns(experiment, f"factor_{factor}_seconds_until_goodput", seconds[burst_end:-4], rate)
        experiment.expect_at_most(f"factor_{factor}_insert_max_ms_after_30_seconds",
                                  _get_longest_acknowledgement_ms(seconds[burst_end + 30:]), MAX_ACKNOWLEDGEMENT_MS,
                                  is_speed=True)


RESTART_WITH_TIMEOUTS = Scenario("everything restarts under clients that time out after 1.5 s",
                                 lambda settings: _make_layout(7, settings), run_restart_with_timeouts)
QUERY_FLOOD = Scenario("ten times the queries that the cores sustain, from the inserts' address",
                       lambda settings: _make_layout(6, settings), run_query_flood)
INSERT_OVERLOAD = Scenario("two and four times the lines that the cores sustain",
                           lambda settings: _make_layout(6, settings), run_insert_overload)
