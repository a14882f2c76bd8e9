#!/usr/bin/python3
"""A program for rsyslog's omprog. Usage: rsyslog_insert.py SPOOL_FILE wintrail insert [FLAG...]

It confirms each transaction once that is in SPOOL_FILE, an SQLite database, and runs the command for each batch of
them. The spool also holds the bounds and the key of the batch, so every later process repeats the same request.
"""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from contextlib import closing

MAX_BATCH_BYTES = 32 << 20
# SQLite needs space even to delete a batch.
MIN_FREE_BYTES = 256 << 20
POLL_SECONDS = 0.1
# After the end of the input, batches start for this long, and the last one gets as long again. A batch that is
# abandoned may be stored, and its key may expire before the next start.
STOP_TIMEOUT_SECONDS = 10

SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS transactions (id INTEGER PRIMARY KEY AUTOINCREMENT, lines BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS batch (id INTEGER PRIMARY KEY CHECK (id = 0), key TEXT NOT NULL, last_id INTEGER NOT NULL);
"""
FIRST_ID_QUERY = "SELECT id FROM transactions LIMIT 1"


def repeat_until_success(action: Callable[[], object]) -> None:
    """A full disk must end neither thread. rsyslog would discard a transaction that keeps failing."""
    while True:
        try:
            action()
            return
        except (sqlite3.Error, OSError):
            traceback.print_exc(limit=0)
            time.sleep(1)


def start_batch(spool: sqlite3.Connection) -> None:
    """Does nothing if a batch exists, or if the spool is empty."""
    last_id, byte_count = None, 0
    with closing(spool.execute("SELECT id, length(lines) FROM transactions ORDER BY id")) as rows:
        while byte_count < MAX_BATCH_BYTES and (row := rows.fetchone()):
            last_id, byte_count = row[0], byte_count + row[1]
    with spool:
        # The program of an earlier rsyslog may have stored these transactions meanwhile.
        spool.execute("INSERT OR IGNORE INTO batch SELECT 0, ?, id FROM transactions WHERE id = ?",
                      (uuid.uuid4().hex, last_id))


def insert_batch(command: list[str], key: str, body: bytes) -> bool:
    # Unlike a pipe, a file is cut alike in every run. This one needs no disk space.
    with open(os.memfd_create("batch"), "wb") as batch:
        batch.write(body)
        batch.seek(0)
        return subprocess.call(["setpriv", "--pdeathsig", "KILL", *command, "--idempotency-key", key], stdin=batch,
                               stdout=subprocess.DEVNULL) == 0


def send_batches(path: str, command: list[str], input_ended: threading.Event, must_stop: threading.Event) -> None:
    with closing(sqlite3.connect(path)) as spool:
        spool.execute("PRAGMA synchronous = FULL")  # A key must be durable before it is used.
        while not must_stop.is_set():
            is_complete = input_ended.is_set()
            start_batch(spool)
            rows = spool.execute("SELECT key, last_id, lines FROM batch JOIN transactions ON transactions.id <= last_id"
                                 " ORDER BY transactions.id").fetchall()
            if not rows:
                if is_complete:
                    return
                time.sleep(POLL_SECONDS)
            elif insert_batch(command, rows[0][0], b"".join(row[2] for row in rows)):
                with spool:
                    spool.execute("DELETE FROM batch WHERE key = ?", (rows[0][0],))
                    spool.execute("DELETE FROM transactions WHERE id <= ?", (rows[0][1],))
            else:
                time.sleep(1)


def append_transaction(spool: sqlite3.Connection, path: str, lines: list[bytes]) -> None:
    while shutil.disk_usage(path).free < MIN_FREE_BYTES and spool.execute(FIRST_ID_QUERY).fetchall():
        time.sleep(POLL_SECONDS)
    spool.execute("INSERT INTO transactions VALUES (NULL, ?)", (b"".join(lines),))


def read_transactions(spool: sqlite3.Connection, path: str) -> None:
    lines: list[bytes] = []
    print("OK", flush=True)
    for line in sys.stdin.buffer:
        if line == b"BEGIN TRANSACTION\n":
            lines.clear()
        elif line == b"COMMIT TRANSACTION\n":
            repeat_until_success(lambda: append_transaction(spool, path, lines))
        else:
            lines.append(line)
            print("DEFER_COMMIT", flush=True)
            continue
        print("OK", flush=True)


def main() -> None:
    # A service manager also signals this program, which must outlive rsyslog's last transaction.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    os.umask(0o077)
    path, *command = sys.argv[1:]
    spool = sqlite3.connect(path, isolation_level=None)
    repeat_until_success(lambda: spool.executescript(SCHEMA + "PRAGMA synchronous = NORMAL;"))
    input_ended, must_stop = threading.Event(), threading.Event()
    sender = threading.Thread(target=repeat_until_success, daemon=True,
                              args=[lambda: send_batches(path, command, input_ended, must_stop)])
    sender.start()
    read_transactions(spool, path)
    for event in (input_ended, must_stop):
        event.set()
        sender.join(STOP_TIMEOUT_SECONDS)


if __name__ == "__main__":
    main()
