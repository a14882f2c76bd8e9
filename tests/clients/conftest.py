import os
import subprocess
import sys
from pathlib import Path

import pytest

CLIENTS_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(CLIENTS_DIRECTORY.parents[1] / "tools/compare"))

from cluster import DEFAULT_BIN_DIRECTORY, start_cluster  # noqa: E402


@pytest.fixture(scope="module")
def cluster(request, tmp_path_factory):
    """Three nodes on the ports from the test module's BASE_PORT."""
    bin_directory = Path(os.environ.get("WINTRAIL_BIN_DIR", DEFAULT_BIN_DIRECTORY))
    flags = ["--base-port", request.module.BASE_PORT]
    with start_cluster(tmp_path_factory.mktemp("clients") / "cluster", bin_directory, flags) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="session")
def installed_clients():
    subprocess.run([CLIENTS_DIRECTORY / "install.sh"], check=True)
