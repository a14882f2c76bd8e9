"""An administrative request that the node does not fully understand, or that may be late, changes nothing."""
import pytest

from operated_cluster import OperatedCluster

BASE_PORT = 11460
DAY_SECONDS = 86400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with OperatedCluster(tmp_path_factory.mktemp("parameters") / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        cluster.wait_until_settled(lambda status: status["retention_seconds"])
        yield cluster


def send_command(cluster, command, body=None):
    return cluster.send_request("POST", f"/api/v1/admin/{command}", body)


@pytest.mark.parametrize("command, cause", [
    ("set-retention?retention=90d&dryrun=true", b"unknown parameter"),
    ("set-tenant-retention?tenant=red&retention=90d&dry-run=true", b"unknown parameter"),
    ("set-quota?tenant=red&ingest_rate=1kB&dry_run=true", b"unknown parameter"),
    ("set-tiering?location=s3://bucket/logs&dryrun=true", b"unknown parameter"),
    ("resume-collection?lineage=0&dryrun=true", b"unknown parameter"),
    ("add-shards?total=2&dry_run=true", b"unknown parameter"),
    ("merges/pause?dry_run=true", b"unknown parameter"),
    ("drain?node=node-0&dry_run=true", b"unknown parameter"),
    ("quarantine/begin?dry_run=true", b"unknown parameter"),
    ("restore-log?dry_run=true", b"unknown parameter"),
    ("set-retention?retention=90d&dry_run=false&dry_run=true", b"is repeated"),
    ("set-retention?retention=1s&confirm=", b"is empty"),
    ("set-retention?retention=1s&confirm=true", b"precondition"),
    ("set-tenant-retention?tenant=red&retention=1s&confirm=true", b"precondition"),
    ("restore-log?give_up=node-0", b"precondition"),
    ("restore-log?allow_data_loss=true", b"precondition"),
    ("restore-log?keep_lineage=0000000000000001", b"precondition")])
def test_request_is_refused(cluster, command, cause):
    response = send_command(cluster, command)
    assert response.status == 400 and cause in response.body
    assert cluster.get_status()["retention_seconds"] == 30 * DAY_SECONDS


def test_parameters_in_a_form_are_not_ignored(cluster):
    response = send_command(cluster, "set-retention?retention=90d", "dry_run=true")
    assert response.status == 400 and b"takes no body" in response.body
    assert cluster.get_status()["retention_seconds"] == 30 * DAY_SECONDS
