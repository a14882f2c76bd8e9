"""Repeats an action in a thread."""

import threading
import traceback
from contextlib import contextmanager
from typing import Callable, Iterator

from acceptance.record import Recorder


@contextmanager
def repeat_action(action: Callable[[], None], pause_seconds: float, recorder: Recorder) -> Iterator[None]:
    is_stopping = threading.Event()

    def run_loop() -> None:
        while not is_stopping.wait(pause_seconds):
            try:
                action()
            except Exception:
                recorder.add("exception", text=traceback.format_exc())

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
