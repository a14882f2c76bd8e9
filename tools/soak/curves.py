"""Judges the samples of a soak."""

import statistics

from acceptance.record import Recorder

from .sampler import Sample

GROWING_QUANTITIES = ["uploaded_bytes", "read_bytes", "expired_lines", "expired_parts", "deleted_lines",
                      "rule_evaluations", "log_position"]
_WINDOW_COUNT = 4
_MAX_GROWTH = 1.2


def check_curves(samples: list[Sample], recorder: Recorder, warm_up_seconds: float) -> None:
    """Compares the medians of equal windows after the warm-up, unless a window would be shorter than that."""
    recorder.add("measurement", text=", ".join(f"{name} {samples[-1][name]:.0f}" for name in GROWING_QUANTITIES))
    window_seconds = (samples[-1]["time"] - warm_up_seconds) / _WINDOW_COUNT
    if window_seconds < warm_up_seconds:
        recorder.add("measurement", text="the run is too short for its curves to be judged")
        return
    windows = [[sample for sample in samples if (sample["time"] - warm_up_seconds) // window_seconds == index]
               for index in range(_WINDOW_COUNT)]
    for name in GROWING_QUANTITIES:  # Flat curves show nothing unless the mechanisms were still at work.
        recorder.expect_at_least("CHECKER", f"growth of {name} in the last window",
                                 windows[-1][-1][name] - windows[-1][0][name], 1)
    for name in sorted({name for sample in samples for name in sample} - {"time", *GROWING_QUANTITIES}):
        medians = [statistics.median(sample[name] for sample in window if name in sample) for window in windows]
        recorder.add("measurement", text=f"{name}: {' '.join(f'{median:.0f}' for median in medians)}")
        recorder.expect_at_most("FLAT", f"median of {name} in the last window", medians[-1],
                                _MAX_GROWTH * max(medians[:_WINDOW_COUNT // 2]))
