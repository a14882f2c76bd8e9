# `query -C` omitted lines, and refused parser stages

Found by an independent tester (a model) of the clients. It stopped at `--limit` without a notice, printed one of two equal
context lines, and exited with 2 for `| logfmt | status >= 500`.

## Cause

`read_lines` discarded that more lines remained. Lines were identified by their text, which equal lines share and a parser
changes.

## Fix

A line is identified by its service, its timestamp and its index among the lines that share both. A match that a stage has
changed is the line with its message that shares the most fields with it. The limit prints its usual notice. No other command
reads only a first page.

## Cost

The lines that share a timestamp with the first or last context line are all read.

## Test

The `test_context_` tests in `tests/cluster/test_exports.py` and `tests/cluster/test_query_edge_cases.py`.
