# `query --all` failed on wide lines

Found by an independent tester (a model) of the clients. With lines of 16 kB it printed nothing, took 3 GiB and exited with 2.

## Cause

Each page had 100,000 lines, which exceeded the client's limit of 1 GiB for a response.

## Fix

The first page has 10,000 lines, and each later one is sized for 32 MiB by the previous one's lines. A page that passes 64 MiB
is abandoned and requested smaller. That alone still grew by each page's size, because the allocator reuses no buffer of
another size, so the command releases free pages as a node does.

## Cost

One more request for an export of over 10,000 lines.

## Test

`test_export_of_wide_lines_has_bounded_memory` in `tests/cluster/test_exports.py`.
