# What the correctness fixes cost in speed

## A draft of 0.5.0 against 0.4.0

The draft is `9a4519bc` with a renewed profile. It has the fixes of clocks, consent, batch keys, event labels and log size. The two ran alternately without warm-ups, on one
32-vCPU AMD EPYC VM, with the [command for ingest with queries and failures](../docs/performance.md#ingest-with-queries-and-failures), but for 90 s.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Release | 0.4.0 | Draft | 0.4.0 | Draft | 0.4.0 | Draft |
| Lines per server CPU-second | 142,343 | 167,395 | 167,371 | 160,966 | 171,559 | 157,193 |
| Bytes per line in each replica | 39.0 | 38.1 | 38.3 | 37.9 | 38.6 | 38.1 |
| Acknowledgement maximum, ms | 2,246 | 2,018 | 2,148 | 2,104 | 2,054 | 2,132 |
| Newest-N p99, ms (limit 50) | **87** | **52** | 39 | **56** | 42 | **78** |
| One service's aggregation or search p99, ms | 130 | 95 | 67 | 97 | 76 | 153 |
| Cross-service p99, ms | 384 | 257 | 268 | 309 | 289 | 330 |
| Seconds that the vCPUs waited for the host | 29 | 1 | 5 | 7 | 1 | 13 |

No run lost or duplicated a line, gave a wrong answer, or failed a query. The draft's median is 4% lower, which lies within the range of 0.4.0. Runs with similar waits for the
host differ by 2 to 4%. **The draft missed the limit for the newest lines in all three runs,** and its quietest run was 10 ms slower than that of 0.4.0, so the host does not explain
that. The event markers were a guess, but [a request takes the same CPU in both](word-searches.md#wrong-guesses). The profile was trained on an overloaded machine.

## Release 0.4.0 against 0.3.0

The fixes cost no CPU that this benchmark can show. `ebc1ab7` and `065597b` ran alternately without warm-ups, on one 32-vCPU AMD EPYC VM (Zen 3), with the
[command for ingest with queries and failures](../docs/performance.md#ingest-with-queries-and-failures). Both used the script and the generator of `065597b`.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Release | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| Lines per server CPU-second | 125,169 | 129,399 | 128,521 | 136,541 | 138,329 | 132,893 |
| Bytes per line in each replica | 34.69 | 34.80 | 34.81 | 34.97 | 34.42 | 34.92 |
| Acknowledgement p99, ms | 1,567 | 1,530 | 1,407 | 1,372 | 1,548 | 1,532 |
| Acknowledgement maximum, ms | 6,287 | 13,106 | 10,817 | 10,836 | 11,101 | 10,426 |
| The same for requests whose own gateway failed | 2,807 | 2,945 | 2,827 | 2,795 | 2,752 | 2,694 |
| Inserts refused with 503 and retried | 667 | 2,387 | 2,120 | 2,180 | 2,478 | 2,142 |
| Newest-N p99, ms | 114 | 92 | 99 | 77 | 91 | 94 |
| One service's aggregation or search p99, ms | 168 | 154 | 153 | 127 | 136 | 162 |
| Cross-service p99, ms | 650 | 620 | 664 | 571 | 579 | 688 |
| Id lookup median, ms | 17 | 17 | 16 | 14 | 14 | 15 |
| Largest node, resident MB | 2,224 | 2,218 | 2,258 | 2,094 | 2,122 | 2,160 |
| Generator's lag p99, ms | 486 | 419 | 309 | 295 | 488 | 444 |
| Seconds that the vCPUs waited for the host | 12 | 38 | 21 | 8 | 8 | 11 |

- Every run acknowledged and audited 360,008,500 lines, and checked about 89,000 answers. None lost or duplicated a line, gave a wrong answer or failed a query.
- The median of 0.4.0 is 3.4% higher, but the runs of 0.3.0 differ by 10.5%, and the pairs by +3.4%, +6.2% and -3.9%. That is no gain, and it could hide a cost of a few percent.
  We had expected about 140,000 of 0.3.0, which no run reached.
- The median of the stored bytes is 0.7% higher, and the ranges just overlap.
- Both releases miss the 2.5 s for acknowledgements and the 50 ms for newest-N queries in every run. The refusals that we saw were `overloaded`, for lack of a gateway's credit.
  Servers and generator together used about 21 of the 32 vCPUs on average.

The later `486f392` also changes the insert path, so we repeated the comparison with it and `--duration 75`, on another VM of that kind, whose host was busier.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Release | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| Lines per server CPU-second | 116,929 | 145,232 | 133,329 | 119,315 | 125,832 | 129,164 |
| Bytes per line in each replica | 37.41 | 39.23 | 38.47 | 37.72 | 38.16 | 38.87 |
| Acknowledgement p99, ms | 2,241 | 1,868 | 1,868 | 7,217 | 2,079 | 2,253 |
| Acknowledgement maximum, ms | 13,317 | 10,465 | 10,690 | 16,099 | 10,970 | 13,248 |
| Inserts refused with 503 and retried | 2,505 | 1,952 | 1,942 | 2,954 | 2,588 | 2,905 |
| Newest-N p99, ms | 346 | 99 | 89 | 861 | 168 | 191 |
| One service's aggregation or search p99, ms | 434 | 165 | 132 | 1,059 | 228 | 259 |
| Cross-service p99, ms | 605 | 387 | 461 | 1,669 | 518 | 496 |
| Seconds that the vCPUs waited for the host | 13 | 1 | 34 | 134 | 83 | 41 |

- Each run audited 150,003,000 lines, again without a loss, a duplicate, a wrong answer or a failed query. The medians of the first row of figures differ by 2.6%, well within either range.
- Run 4 also missed both 1 s limits for queries. Its vCPUs waited longest for the host, and the generator itself was up to 5.6 s late from second 50 on.
- **The long acknowledgements follow the end of the freeze.** One node is killed at second 25, and another is frozen at 50 and resumed at 65. In the five other runs, no insert
  at a working gateway took over 2.3 s before second 65. The maximum of that second is 10 to 13 s, and it falls over the next nine. We suspect that the resumed node's gateway has
  too little credit for the clients that return to it, which retry `overloaded` at the same node. That was not traced, and is not fixed.

## Earlier releases

**Method.** Six nodes with 60 shards on one otherwise idle 32-vCPU AMD EPYC VM, and
`wintrail-bench run --rate 1e6 --query-rate 200 --duration 30s`. `1eb9553` and `f1f5a7b` ran alternately, three times each.

| | `1eb9553` | `f1f5a7b` |
|---|---|---|
| Lines per server CPU-second | 204,444; 224,888; 244,659 | 218,739; 223,832; 223,864 |
| Acknowledgement p99, ms | 1,245; 1,023; 1,013 | 1,028; 1,011; 1,018 |
| Newest-N p99, ms | 34; 25; 20 | 31; 23; 22 |
| One service's aggregation or search p99, ms | 49; 31; 28 | 42; 38; 31 |
| Cross-service p99, ms | 76; 95; 98 | 94; 99; 87 |

The medians of the first row differ by 0.5%, and the old commit's own runs by 20%, so this shows no cost and could hide a small one. No run lost a line
or gave a wrong answer. Each whole run, with the cluster's start and stop, took about 3 s longer.

The same comparison of `1eb9553` with `d016c93`, on another VM of that kind:

| | `1eb9553` | `d016c93` |
|---|---|---|
| Lines per server CPU-second | 193,249; 209,702; 214,409 | 205,283; 210,927; 222,371 |
| Acknowledgement p99, ms | 1,204; 1,014; 1,102 | 1,019; 1,021; 1,024 |
| Newest-N p99, ms | 28; 27; 28 | 28; 26; 25 |
| Id lookup median, ms | 7.8; 6.5; 7.0 | 9.4; 8.7; 8.4 |

Only the id lookup is slower in every run, by about a quarter. It now also looks for the id after escapes.

And of `3982851` with `59a5b65`, which shows no further cost:

| | `3982851` | `59a5b65` |
|---|---|---|
| Lines per server CPU-second | 182,382; 215,796; 198,256 | 211,387; 224,316; 186,197 |
| Acknowledgement p99, ms | 1,331; 1,040; 1,077 | 1,026; 1,014; 1,083 |
| Newest-N p99, ms | 66; 26; 43 | 25; 26; 36 |
| Id lookup median, ms | 8.7; 7.0; 9.5 | 7.5; 7.8; 12.7 |

And of `cc4c345` with `0fddf32`. The servers' own CPU figure was not captured, so the first row is the whole machine's, with the generator and the cluster's start:

| | `cc4c345` | `0fddf32` |
|---|---|---|
| CPU-seconds of a run | 299; 264; 276 | 284; 277; 258 |
| Acknowledgement p99, ms | 1,278; 1,016; 1,128 | 1,032; 1,025; 1,031 |
| Newest-N p99, ms | 31; 26; 22 | 29; 23; 21 |
| Id lookup median, ms | 9.4; 7.7; 7.1 | 8.9; 7.4; 7.8 |

And of `a2c8b60` with `c4f3ae6`, whose ranges overlap in every row:

| | `a2c8b60` | `c4f3ae6` |
|---|---|---|
| Lines per server CPU-second | 168,435; 198,808; 197,969 | 195,352; 201,873; 201,127 |
| Acknowledgement p99, ms | 1,421; 1,029; 1,022 | 1,069; 1,027; 1,026 |
| Newest-N p99, ms | 50; 27; 24 | 39; 28; 25 |
| Id lookup median, ms | 10.3; 8.4; 7.6 | 10.8; 8.9; 10.3 |

**Not measured:** the start of a tail, OTLP, several tenants, format 1 parts, TLS, `--word` searches, and the hour after a routing change. Each `bugs/bug-*.md` names its own cost.
