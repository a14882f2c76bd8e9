"""Skips the tests that need a real S3 server where there is none."""

import pytest
from harness.s3_server import install_seaweedfs


def require_seaweedfs():
    return install_seaweedfs() or pytest.skip(
        "SeaweedFS is not installed, and micromamba could not install it from conda-forge")
