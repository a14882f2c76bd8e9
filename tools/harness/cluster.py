"""The launcher's interface, and what does not depend on how the processes are started."""

import os
import ssl
import subprocess
from abc import ABC, abstractmethod
from pathlib import Path

from .commands import run_process
from .http_client import Json, make_tls_context


class Cluster(ABC):
    """Uses only documented commands and files, so `binary` may be of any release."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.config_directory = directory / "config"
        self.environment = dict(os.environ)
        self.command_timeout: float | None = None

    @abstractmethod
    def run_cluster_command(self, command: str, *arguments: object,
                            check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `wintrail cluster COMMAND` on this cluster."""

    @abstractmethod
    def list_processes(self, role: str | None = None) -> list[Json]:
        """Returns entries as in cluster.json. Each `pid` leads a process group."""

    @abstractmethod
    def start_processes(self, *names: str) -> None:
        """Starts those of `names` that are not running."""

    def run_text_command(self, *arguments: object, stdin: str = "",
                         check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_process([self.binary, *arguments], stdin, check, self.command_timeout, self.environment)

    def get_process(self, name: str) -> Json:
        return next(process for process in self.list_processes() if process["name"] == name)

    def list_urls(self) -> list[str]:
        return [node["url"] for node in self.list_processes("node")]

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in names:
            os.killpg(self.get_process(name)["pid"], signal_number)

    def is_secure(self) -> bool:
        return bool(self.list_processes("node")[0]["url"].startswith("https:"))

    def read_token(self, right: str) -> str:
        return (self.config_directory / f"{right}.token").read_text().strip()

    def make_tls_context(self, credentials_directory: Path | None = None) -> ssl.SSLContext:
        return make_tls_context(self.config_directory / "ca.pem", credentials_directory)

    def get_credential_flags(self) -> list[str]:
        config = self.config_directory
        return [f"--ca-file={config / 'ca.pem'}", f"--token-file={config / 'admin.token'}"] if self.is_secure() else []

    def get_credential_variables(self) -> dict[str, str]:
        return {"WINTRAIL_CA_FILE": str(self.config_directory / "ca.pem"), "WINTRAIL_TOKEN": self.read_token("admin")}
