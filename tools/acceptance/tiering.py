"""docs/tiering.md: `--tiering` runs any scenario with its parts in a directory that all machines share."""

from harness import poll_until

from .deployment import Deployment
from .record import Recorder

# Most reads then reach the objects, so a query fails if one was deleted too early.
TIERED_NODE_FLAGS = "--object-cache 256KiB"
# The object of an interrupted upload first waits a minute for a late write.
_COLLECTION_SECONDS = 100


def enable_tiering(cluster: Deployment, recorder: Recorder, age: str = "2s") -> None:
    directory = cluster.directory / "objects"
    directory.mkdir(exist_ok=True)
    recorder.expect_at_most("TIER1", "seconds until set-tiering succeeds", poll_until(lambda: cluster.run_client(
        "admin", "set-tiering", f"file://{directory}", "--after", age, "--yes").returncode == 0, 30), 30)


def resume_object_work(cluster: Deployment) -> None:
    """A scenario may leave the merges paused, which stops uploads, or end after a give-up, which stops deletions."""
    if "tiering" in cluster.get_status():
        cluster.run_client("admin", "merges", "resume")
        cluster.run_client("admin", "resume-collection", "--yes")


def audit_objects(cluster: Deployment, recorder: Recorder) -> None:
    """Call after the final export, which has read every object. Does nothing without tiering."""
    if "tiering" not in cluster.get_status():
        return

    def sum_metric(name: str) -> float:
        return sum(cluster.get_metric(index, f"wintrail_replica_{name}") for index in range(len(cluster.machines))
                   if cluster.is_running(f"node-{index}"))

    def count_objects() -> int:
        return len(list(cluster.directory.glob("objects/*/[0-9]*/*")))

    recorder.expect_at_most("TIER1", "seconds until no upload or deletion of an object is pending", poll_until(
        lambda: sum_metric("upload_backlog_bytes") + sum_metric("obsolete_objects") == 0, _COLLECTION_SECONDS),
        _COLLECTION_SECONDS)
    recorder.expect_equal("TIER1", "lost objects", int(sum_metric("lost_objects")), 0)
    recorder.expect_at_least("TIER1", "objects, against the tiered parts", count_objects(),
                             max(1, sum_metric("remote_parts") // 3))
    recorder.add("measurement", text=f"{count_objects()} objects for {sum_metric('remote_parts') / 3:.0f} tiered parts")
