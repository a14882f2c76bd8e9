# Fetching a merge result, or reproducing it

## Problem

One replica merges and logs the result. The other two can copy its bytes, or repeat the deterministic merge on their own
parts and compare the checksum.

## Measurement

`measure_ingest.py standard --shards 6 --nodes 3 --duration 52 --without-clickhouse`, with a fan-in of 24, so two rounds
of merges over 10.4M lines. Both variants ran at the same time, three times, on a busy 32-vCPU VM.

| | Node CPU, s | Lines per CPU-second | Largest node, MB |
|---|---|---|---|
| Fetch | 20.1, 20.8, 20.7 | 438,000, 421,000, 423,000 | 86, 102, 99 |
| `--reproduce-merges` | 26.4, 27.0, 26.9 | 347,000, 338,000, 341,000 | 128, 113, 126 |

Repeated once with the cheaper merges, on the reference lines with the default fan-in, for 100 s on a Zen 3: 39.4 s of node
CPU and 446,000 lines per CPU-second when fetching, against 49.5 s and 364,000. That is still 0.5 µs per line.

## Choice

Fetch. Reproducing adds 0.6 µs per line, a quarter of the whole cluster's CPU. What it can save is the result's bytes to
two peers, about 42 B per line and merge level, or 84 MB/s at 2M lines/s; that figure is derived, and network bytes were
not measured. The flag stays for links where that costs more than 1.2 cores.
