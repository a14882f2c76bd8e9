"""Runs programs to completion."""

import subprocess
from typing import Mapping, Sequence


class ScenarioError(RuntimeError):
    """A step that the test or measurement depends on has failed."""


def run_process(command: Sequence[object], stdin: str = "", check: bool = True, timeout: float | None = None,
                environment: Mapping[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    arguments = list(map(str, command))
    # Text mode would translate line ends.
    output = subprocess.run(arguments, input=stdin.encode(), capture_output=True, timeout=timeout, env=environment)
    result = subprocess.CompletedProcess(arguments, output.returncode, output.stdout.decode(), output.stderr.decode())
    if check and result.returncode != 0:
        raise ScenarioError(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr}{result.stdout}")
    return result


def run_command(*command: object, stdin: str = "") -> str:
    """Returns the standard output."""
    return run_process(command, stdin).stdout
