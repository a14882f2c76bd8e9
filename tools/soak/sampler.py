"""Samples the resources of a soaked cluster into the record."""

import os
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from acceptance.deployment import Deployment
from acceptance.record import Recorder
from harness.processes import get_resident_bytes, list_group_pids
from harness.s3_server import S3Server

from .background import repeat_action
from .injector import UNRESTARTED_INDEXES

# The values by "QUANTITY" or "QUANTITY PROCESS". One that a fault made unreadable is absent.
Sample = dict[str, float]

_PROCESS_GAUGES = {"allocated_bytes": "wintrail_memory_live_bytes", "key_index_bytes": "wintrail_key_index_bytes"}
_SHARD_GAUGES = {"parts": "wintrail_replica_parts", "log_position": "wintrail_replica_log_position"}
_COUNTERS = {"uploaded_bytes": "wintrail_object_written_bytes_total", "read_bytes": "wintrail_object_read_bytes_total",
             "expired_lines": "wintrail_expired_lines_total", "expired_parts": "wintrail_expired_parts_total",
             "deleted_lines": "wintrail_deleted_lines_total", "rule_evaluations": "wintrail_rule_evaluations_total"}


def _measure_files(directories: list[Path]) -> tuple[int, int]:
    """Returns the number of files and their bytes."""
    sizes = []
    for parent, _, names in (entry for directory in directories for entry in os.walk(directory)):
        for name in names:
            with suppress(OSError):
                sizes.append(os.stat(f"{parent}/{name}").st_size)
    return len(sizes), sum(sizes)


class Sampler:
    def __init__(self, cluster: Deployment, bucket: S3Server, recorder: Recorder, pause_seconds: float) -> None:
        self.samples: list[Sample] = []
        self._cluster = cluster
        self._bucket = bucket
        self._recorder = recorder
        self._pause_seconds = pause_seconds
        self._last_counters: dict[tuple[int, str], float] = {}
        self._counter_totals: Sample = dict.fromkeys(_COUNTERS, 0)

    def run_in_background(self) -> AbstractContextManager[None]:
        return repeat_action(self._take_sample, self._pause_seconds, self._recorder)

    def _take_sample(self) -> None:
        sample = {"time": self._recorder.get_time(), **self._sample_processes(), **self._sample_metrics(),
                  **self._sample_store()}
        # An open directory would keep a power cut from unmounting its disk.
        sample["local_files"], sample["local_bytes"] = _measure_files(
            [self._cluster.get_data_directory(f"node-{index}") for index in UNRESTARTED_INDEXES])
        if (objects := self._bucket.list_objects()) is not None:
            sample["objects"], sample["object_bytes"] = len(objects), sum(objects.values())
        self.samples.append(sample)
        self._recorder.add("sample", values=sample)

    def _sample_processes(self) -> Sample:
        """A coordinator's values include its etcd."""
        sample: Sample = {}
        for name in self._cluster.get_names(*UNRESTARTED_INDEXES):
            pids = list_group_pids(self._cluster.processes[name].pid)
            sample[f"resident_bytes {name}"] = sum(map(get_resident_bytes, pids))
            sample[f"descriptors {name}"] = sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)
            sample[f"threads {name}"] = sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids)
        return sample

    def _sample_metrics(self) -> Sample:
        sample: Sample = {}
        shard_values: dict[str, float] = {}
        for index, url in enumerate(self._cluster.urls):
            if not (metrics := self._cluster.client.get(url, "/metrics", timeout=1).parse_metrics()):
                continue
            if index in UNRESTARTED_INDEXES:
                sample |= {f"{name} node-{index}": metrics[metric] for name, metric in _PROCESS_GAUGES.items()}
                sample[f"metric_series node-{index}"] = len(metrics)
            for series, value in metrics.items():
                shard_values[series] = max(value, shard_values.get(series, 0))
            for name, metric in _COUNTERS.items():
                value = sum(value for series, value in metrics.items() if series.startswith(metric))
                last_value, self._last_counters[index, name] = self._last_counters.get((index, name), 0), value
                self._counter_totals[name] += value - last_value if value >= last_value else value
        return sample | self._counter_totals | {
            name: sum(value for series, value in shard_values.items() if series.startswith(f"{metric}{{"))
            for name, metric in _SHARD_GAUGES.items()}

    def _sample_store(self) -> Sample:
        index = UNRESTARTED_INDEXES[0]
        sample: Sample = {
            "store_disk_bytes": _measure_files([self._cluster.get_data_directory(f"coordinator-{index}")])[1]}
        with suppress(RuntimeError):
            sample["store_bytes"] = self._cluster.run_etcdctl(index, "endpoint", "status")[0]["Status"]["dbSize"]
            sample["store_keys"] = self._cluster.run_etcdctl(index, "get", "/", "--prefix", "--limit=1")["count"]
        return sample
