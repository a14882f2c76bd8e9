"""rsyslog with omelasticsearch, restarted while its disk queue is behind a burst."""

from collections import Counter
from contextlib import nullcontext

import pytest
from local_cluster import TIMEOUT_SECONDS, wait_until
from shipper_support import (count_stored_lines, get_node_port, is_line_queued, refuse_inserts, run_cluster,
                             run_rsyslog, send_syslog_burst)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory) as started_cluster:
        yield started_cluster


@pytest.mark.parametrize("is_refused", [False, True])
def test_rsyslog_loses_nothing_if_it_restarts_after_a_burst(cluster, tmp_path, is_refused):
    line_count, service = 40_000, f"burst-{is_refused}"
    with (refuse_inserts(cluster) if is_refused else nullcontext(),
          run_rsyslog(get_node_port(cluster), tmp_path) as process):
        send_syslog_burst(service, line_count)
        process.terminate()
        if is_refused:
            # rsyslog waits to be killed, and must save its backlog before that.
            wait_until(lambda: (tmp_path / "main.qi").exists() or is_line_queued(tmp_path, line_count - 1),
                       "the backlog is on disk")
        else:
            assert process.wait(TIMEOUT_SECONDS) == 0
    with run_rsyslog(get_node_port(cluster), tmp_path):
        # The disk queue is slow, so each tenth of the lines has its own timeout.
        for count in range(0, line_count + 1, line_count // 10):
            wait_until(lambda count=count: len(count_stored_lines(cluster, service)) >= count,
                       f"{count} lines are stored")
    assert count_stored_lines(cluster, service) == Counter(range(line_count))
