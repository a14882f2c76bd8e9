"""The Debian package, unpacked outside the checkout."""

import os
import platform
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

BUILD_DIRECTORY = Path(os.environ.get("WINTRAIL_BIN_DIR", Path(__file__).parents[2] / "build/release/bin")).parent


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory, cwd=directory)
    [path] = directory.glob("*.deb")
    return path


@pytest.fixture
def root(package, tmp_path, monkeypatch):
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    monkeypatch.setenv("PATH", f"{tmp_path}/root/usr/bin:{os.environ['PATH']}")
    monkeypatch.chdir(tmp_path)
    return tmp_path / "root"


def test_package_declares_its_dependencies(package):
    dependencies = run_command("dpkg-deb", "--field", package, "Depends")
    assert "etcd-server" in dependencies and "libssl3" in dependencies
    assert ("x86-64-v2" in run_command("dpkg-deb", "--field", package, "Description")) == (
        platform.machine() == "x86_64")


def test_installed_manual_has_no_dead_link(root):
    directory = root / "usr/share/doc/wintrail"
    pages = [*directory.glob("*.md"), *directory.glob("docs/**/*.md")]
    links = [(page, target) for page in pages for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())]
    assert len(links) > 100
    assert [(page.name, target) for page, target in links if not (page.parent / target).exists()] == []


def test_installed_programs_run_the_main_job(root):
    try:
        run_command("wintrail", "cluster", "up", "--data-dir", "cluster", "--base-port", "8400", "--detach")
        run_command("wintrail-bench", "run", "--cluster-dir", "cluster", "--rate", "5000", "--senders", "20",
                    "--query-rate", "10", "--duration", "3s")
    finally:
        run_command("wintrail", "cluster", "down", "--data-dir", "cluster")


def test_example_description_yields_the_directories_that_the_units_name(root):
    run_command("wintrail", "cluster", "init", "--config", root / "usr/share/doc/wintrail/examples/cluster.toml",
                "--config-dir", root / "etc/wintrail")
    for role in ["node", "coordinator"]:
        unit = (root / f"usr/lib/systemd/system/wintrail-{role}@.service").read_text().replace("%i", "2")
        assert f"ExecStart=wintrail {role} --config /etc/wintrail/{role}-2/config.toml" in unit
        config = tomllib.loads((root / f"etc/wintrail/{role}-2/config.toml").read_text())
        assert config["data_dir"] == f"/var/lib/wintrail/{role}-2" and config["listen"].startswith("0.0.0.0:")


@pytest.mark.parametrize("words, expected_completions", [
    ("cl", ["cluster"]),
    ("co", ["coordinator"]),
    ("admin merges ''", ["pause", "resume"]),
    ("cluster up --nodes 3 --sha", ["--shards", "--shards-per-group"]),
])
def test_bash_completes_commands_and_flags(root, words, expected_completions):
    script = f"""source {root}/usr/share/bash-completion/completions/wintrail
        COMP_WORDS=(wintrail {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _complete_wintrail wintrail; echo "${{COMPREPLY[@]}}" """
    assert run_command("bash", "-c", script).split() == expected_completions
