#!/usr/bin/python3
"""A program for rsyslog's omprog. Usage: rsyslog_insert.py SPOOL_DIRECTORY wintrail insert [FLAG...]

It appends each line to a file in SPOOL_DIRECTORY before it confirms it, and runs the command for each finished file.
The file's name is its key, so every later process repeats the same request, or resumes with the key that a failed
run has printed. A file is locked while it is written or sent, because the program of an earlier rsyslog may still be
running.

If this program dies between appending a line and confirming it, rsyslog passes that line to the next program first. Its
member "uuid" tells it from an equal event, and is not sent to the cluster.
"""

import fcntl
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from io import FileIO
from pathlib import Path

MAX_FILE_BYTES = 32 << 20
# A node on the same disk refuses inserts once 256 MiB are left, and the spool could then never drain. A small spool may
# use the reserve, and so may one at a stop, because rsyslog would discard the lines that it holds in memory.
RESERVED_BYTES = 384 << 20
SMALL_SPOOL_BYTES = 64 << 20
POLL_SECONDS = 0.1
# Each file costs a process, so lines are collected for this long.
FILE_INTERVAL_SECONDS = 1
# After the end of the input, files start for this long, and the last one gets as long again. A file that is
# abandoned may be stored, and needs an operator if its key expires before the next start.
STOP_TIMEOUT_SECONDS = 10
# In an outage, a run ends within STOP_TIMEOUT_SECONDS. Only a run that has ended tells which batches were refused.
RETRY_TIMEOUT = "3s"
LONG_DURATION = "365d"
# The cluster was unavailable, or denied the request. The command then prints a key if any batch may be stored.
REFUSAL_EXIT_CODES = (3, 4)
RESUME_KEY_PATTERN = re.compile(rb"repeat the command with --idempotency-key (\S+__resume\S+)\n")
# The command has saved the batches whose retry the cluster cannot recognise, and has stored all others.
SAVED_BATCHES_EXIT_CODE = 6
LINE_ID_PATTERN = re.compile(rb'^\{"uuid":"([0-9A-F]{32})", ?', re.MULTILINE)


def find_line_id(line: bytes) -> str | None:
    return match[1].decode() if (match := LINE_ID_PATTERN.match(line)) else None


class Spool:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.lock = threading.RLock()
        self.current_file: FileIO | None = None
        self.is_stopping = False

    def list_files(self) -> list[Path]:
        return sorted(self.directory.glob("*.ndjson"))

    def ends_with_line(self, line: bytes) -> bool:
        """Returns whether `line` has an id, and ends a waiting file or the last file that was sent."""
        if (line_id := find_line_id(line)) is None:
            return False
        for path in self.list_files():
            with suppress(FileNotFoundError), path.open("rb") as file:
                file.seek(max(0, file.seek(0, os.SEEK_END) - len(line)))
                if file.read() == line:
                    return True
        return (self.directory / f"{line_id}.sent").exists()  # Last, because a sender may rename a file meanwhile.

    def append_first_line(self, line: bytes) -> None:
        if not self.ends_with_line(line):
            self.append_line(line)

    def create_file(self) -> FileIO:
        self.directory.mkdir(exist_ok=True)
        if (not self.is_stopping and shutil.disk_usage(self.directory).free < RESERVED_BYTES and
                sum(path.stat().st_size for path in self.list_files()) >= SMALL_SPOOL_BYTES):
            raise OSError(f"the disk of {self.directory} is down to its reserve of {RESERVED_BYTES} bytes")
        path = self.directory / f"{time.time_ns()}-{uuid.uuid4().hex}"
        file = FileIO(path, "x")
        fcntl.flock(file, fcntl.LOCK_EX)
        path.rename(path.with_suffix(".ndjson"))
        return file

    def append_line(self, line: bytes) -> None:
        with self.lock:
            self.current_file = self.current_file or self.create_file()
            if (byte_count := self.current_file.write(line)) != len(line):
                self.current_file.seek(-byte_count, os.SEEK_CUR)
                raise OSError(f"the disk of {self.directory} is full")
            if self.current_file.tell() >= MAX_FILE_BYTES:
                self.finish_file()

    def finish_file(self) -> None:
        with self.lock:
            file, self.current_file = self.current_file, None
            if file:
                file.close()


def repeat_until_success(action: Callable[..., None], *arguments: object) -> None:
    """It reports no failure to rsyslog, which would discard a line that keeps failing."""
    while True:
        try:
            return action(*arguments)
        except (OSError, subprocess.CalledProcessError) as error:
            with suppress(OSError):
                print(error, file=sys.stderr, flush=True)
            time.sleep(1)


def record_attempt(marker: Path) -> list[str]:
    """Returns the flags that tell the cluster when a run with an unknown result first sent the file of `marker`."""
    if not marker.exists():
        with marker.open("wb") as file:
            os.fsync(file.fileno())  # After a power cut, a file without it counts as not stored.
        return []
    age_seconds = time.time() - marker.stat().st_mtime
    return ["--retry-age", f"{math.ceil(age_seconds)}s" if age_seconds >= 0 else LONG_DURATION]


def run_command(arguments: list[str], lines: bytes) -> tuple[int, bytes | None]:
    """Returns the exit code, and the key that resumes the run if it has printed one."""
    resume_key = None
    with open(os.memfd_create("lines"), "w+b") as body:
        body.write(lines)
        body.seek(0)
        with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *arguments], stdin=body, stdout=subprocess.DEVNULL,
                              stderr=subprocess.PIPE) as process:
            for line in process.stderr or ():
                resume_key = match[1] if (match := RESUME_KEY_PATTERN.search(line)) else resume_key
                with suppress(OSError):
                    os.write(sys.stderr.fileno(), line)
    return process.returncode, resume_key


def save_key(path: Path, key: bytes) -> None:
    with path.with_suffix(".temporary").open("wb") as file:
        file.write(key)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)


def insert_lines(lines: bytes, path: Path, command: list[str], retry_flags: list[str]) -> None:
    key_path = path.with_suffix(".key")
    defaults = {"--retry-timeout": RETRY_TIMEOUT, "--save-directory": str(path.parent / "unconfirmed")}
    arguments = [*command, "--idempotency-key", key_path.read_text() if key_path.exists() else path.stem, *retry_flags]
    for flag, value in defaults.items():
        if not any(argument.startswith(flag) for argument in command):
            arguments += [flag, value]
    exit_code, resume_key = run_command(arguments, lines)
    if exit_code in (0, SAVED_BATCHES_EXIT_CODE):
        return
    if resume_key:
        save_key(key_path, resume_key)
    if not retry_flags and (resume_key or exit_code in REFUSAL_EXIT_CODES):
        path.with_suffix(".attempted").unlink()
    raise subprocess.CalledProcessError(exit_code, command[0])


def remove_sent_file(path: Path, last_line_id: str | None) -> None:
    """Leaves an empty file named after `last_line_id`, because that line may be unconfirmed."""
    if last_line_id is None:
        return path.unlink()
    old_markers = list(path.parent.glob("*.sent"))
    os.truncate(path.rename(path.with_name(f"{last_line_id}.sent")), 0)
    for marker in old_markers:
        marker.unlink(missing_ok=True)


def send_file(path: Path, command: list[str]) -> bool:
    """Returns False if another writer or sender has the file."""
    with suppress(BlockingIOError), FileIO(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not path.exists():  # Another sender finished it before the lock was taken.
            return True
        lines = file.readall()
        lines = lines[:lines.rfind(b"\n") + 1]  # A partly written line was not confirmed.
        attempt_marker = path.with_suffix(".attempted")
        retry_flags = record_attempt(attempt_marker)
        os.fsync(file.fileno())  # A key covers its body, which a power cut must therefore not change.
        insert_lines(LINE_ID_PATTERN.sub(b"{", lines), path, command, retry_flags)
        remove_sent_file(path, find_line_id(lines[lines.rfind(b"\n", 0, -1) + 1:]))
        attempt_marker.unlink()
        path.with_suffix(".key").unlink(missing_ok=True)
        return True
    return False


def send_files(spool: Spool, command: list[str], input_ended: threading.Event, must_stop: threading.Event) -> None:
    next_file_time = 0.0
    while not must_stop.is_set():
        is_complete = input_ended.is_set()
        if any(send_file(path, command) for path in spool.list_files()):
            continue
        if is_complete:
            return
        time.sleep(POLL_SECONDS)
        if time.monotonic() >= next_file_time and spool.current_file:
            next_file_time = time.monotonic() + FILE_INTERVAL_SECONDS
            spool.finish_file()


def main() -> None:
    os.umask(0o077)
    spool = Spool(Path(sys.argv[1]))
    # A service manager, and log rotation, also signal this program, which must outlive rsyslog's last line.
    signal.signal(signal.SIGTERM, lambda *_: setattr(spool, "is_stopping", True))
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    input_ended, must_stop = threading.Event(), threading.Event()
    sender = threading.Thread(target=repeat_until_success, daemon=True,
                              args=(send_files, spool, sys.argv[2:], input_ended, must_stop))
    sender.start()
    print("OK", flush=True)
    for index, line in enumerate(sys.stdin.buffer):
        repeat_until_success(spool.append_line if index else spool.append_first_line, line)
        print("OK", flush=True)
    spool.finish_file()
    for event in (input_ended, must_stop):
        event.set()
        sender.join(STOP_TIMEOUT_SECONDS)


if __name__ == "__main__":
    main()
