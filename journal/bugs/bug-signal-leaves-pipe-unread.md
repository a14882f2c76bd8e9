# `insert` reported success although a signal left its pipe unread

Found by an independent tester (a model) of the clients. `exporter | wintrail insert && delete-source` got SIGTERM, stored a third of the lines, and
exited with 0.

**Cause.** The end of `--stop-timeout` counted as the end of the input if it fell between two lines.

**Fix.** The run fails, and prints its key, unless the pipe is empty and has no writer. Failing only if lines arrive after the signal would miss an
exporter that pauses.

**Cost.** A signal that reaches only `insert`, as behind `tail -f`, gives exit code 1. `test_cli.py` expected 0 there, and now expects 1.

Exit code 0 cannot be restored. An idle `tail -f` and an exporter that pauses are the same open pipe, and CLI1 allows 0 only if every line is durable. The lines are flushed either way.

**Test.** `test_signal_fails_the_command_if_its_pipe_stays_open`.
