"""The order of the test files, and the removal of their directories.

Each cluster leaves about 400 MB of etcd's preallocated logs, so only a failure keeps its directory.
"""

import os
import shutil

import pytest

# A worker runs whole files, so one of several minutes that started last would leave the other workers idle.
SLOW_FILE_PATTERNS = ["faults/test_*_scenarios.py", "faults/test_random_faults.py", "faults/test_soak.py",
                      "cluster/test_backup.py", "cluster/test_coordinators.py", "cluster/test_diverged_store.py",
                      "cluster/test_store_recovery.py", "cluster/test_tail_completeness.py", "ui/test_outages.py",
                      "ui/test_sessions.py"]

obsolete_paths = []


def pytest_configure():
    """With either variable, pytest diffs the whole operands of a failed ==, which can take hours."""
    for name in ("CI", "BUILD_NUMBER"):
        os.environ.pop(name, None)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """The sort is stable, so the tests of a file keep their order."""
    items.sort(key=lambda item: not any(map(item.path.match, SLOW_FILE_PATTERNS)))


@pytest.fixture(scope="module", autouse=True)
def remove_module_directories(request, tmp_path_factory):
    base_directory = tmp_path_factory.getbasetemp()
    earlier_paths = set(base_directory.iterdir())
    failure_count = request.session.testsfailed
    yield
    if request.session.testsfailed == failure_count:
        obsolete_paths.extend(set(base_directory.iterdir()) - earlier_paths)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_teardown():
    """The module's other fixtures may stop their clusters after the one above has ended."""
    yield
    while obsolete_paths:
        shutil.rmtree(obsolete_paths.pop(), ignore_errors=True)


@pytest.fixture
def tmp_path(request, tmp_path):
    failure_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
