#!/usr/bin/python3
"""A program for rsyslog's omprog. Usage: rsyslog_insert.py SPOOL_DIRECTORY wintrail insert [FLAG...]

It appends each line to a file in SPOOL_DIRECTORY before it confirms it, and runs the command for each finished file.
The file's name is its key, so every later process repeats the same request. A file is locked while it is written or
sent, because the program of an earlier rsyslog may still be running.
"""

import fcntl
import os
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
# After the end of the input, files start for this long, and the last one gets as long again. A file that is
# abandoned may be stored, and its key may expire before the next start.
STOP_TIMEOUT_SECONDS = 10


class Spool:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.lock = threading.RLock()
        self.current_file: FileIO | None = None
        self.is_stopping = False

    def list_files(self) -> list[Path]:
        return sorted(self.directory.glob("*.ndjson"))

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


def send_file(path: Path, command: list[str]) -> bool:
    """Returns False if another writer or sender has the file."""
    with suppress(BlockingIOError), FileIO(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        file.truncate(file.readall().rfind(b"\n") + 1)  # A partly written line was not confirmed.
        os.fsync(file.fileno())  # A key covers its body, which a power cut must therefore not change.
        file.seek(0)
        subprocess.run(["setpriv", "--pdeathsig", "KILL", *command, "--idempotency-key", path.stem], stdin=file,
                       stdout=subprocess.DEVNULL, check=True)
        path.unlink(missing_ok=True)
        return True
    return False


def send_files(spool: Spool, command: list[str], input_ended: threading.Event, must_stop: threading.Event) -> None:
    while not must_stop.is_set():
        is_complete = input_ended.is_set()
        if any(send_file(path, command) for path in spool.list_files()):
            continue
        if is_complete:
            return
        time.sleep(POLL_SECONDS)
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
    for line in sys.stdin.buffer:
        repeat_until_success(spool.append_line, line)
        print("OK", flush=True)
    spool.finish_file()
    for event in (input_ended, must_stop):
        event.set()
        sender.join(STOP_TIMEOUT_SECONDS)


if __name__ == "__main__":
    main()
