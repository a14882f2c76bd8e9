#!/usr/bin/python3
"""A program for rsyslog's omprog. Its arguments are a `wintrail insert` command, which it runs for each transaction.

It confirms a transaction only when its lines are stored. It reports no failure, because rsyslog would then regroup the
lines, and their retry would not be recognised.
"""

import os
import select
import signal
import subprocess
import sys
import threading
import time
import uuid


def exit_with_rsyslog() -> None:
    """The next rsyslog resends the batch under another key, so no attempt may outlive this one."""
    poller = select.poll()
    poller.register(sys.stdin, select.POLLHUP)
    poller.poll()
    os._exit(0)


def insert_batch(command: list[str], body: bytes) -> None:
    command = ["setpriv", "--pdeathsig", "KILL", *command, "--idempotency-key", uuid.uuid4().hex]
    # Unlike a pipe, a file is cut alike in every run. This one needs no disk space.
    with open(os.memfd_create("batch"), "wb") as batch:
        batch.write(body)
        batch.flush()
        while True:
            os.lseek(batch.fileno(), 0, os.SEEK_SET)
            if subprocess.call(command, stdin=batch, stdout=subprocess.DEVNULL) == 0:
                return
            time.sleep(1)


def main() -> None:
    # A service manager also signals this program, which must outlive rsyslog's last transaction.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    threading.Thread(target=exit_with_rsyslog, daemon=True).start()
    lines: list[bytes] = []
    print("OK", flush=True)
    for line in sys.stdin.buffer:
        if line == b"BEGIN TRANSACTION\n":
            lines = []
        elif line == b"COMMIT TRANSACTION\n":
            insert_batch(sys.argv[1:], b"".join(lines))
        else:
            lines.append(line)
            print("DEFER_COMMIT", flush=True)
            continue
        print("OK", flush=True)


if __name__ == "__main__":
    main()
