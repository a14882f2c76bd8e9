# One small OTLP request took over 5 GB

Found by an independent tester (a model) of the limits. Its scopes had large maps and no record.

## Cause

Only rows counted against the limit of expansion, and the paths of earlier scopes stayed in the arena.

## Fix

The arena at each scope, the escaped text of arrays and maps, and alias rows count against that limit.

## Cost

Such requests get 413.

## Test

`tests/unit/ingest/decoder_memory_test.cpp`.
