# The first figures

The baseline is commit 0abe5a73f5c4d7d4f62dae61db791c95fdc06ba5, the first on the main branch that runs
the main job. Later versions are measured against it.

The figures here were taken on a working tree before that commit, and before the encoder's first speed work, on a shared
32-vCPU AMD EPYC VM with builds and soaks running beside it. Each is a single run, without a repeat.

| Run | Lines per CPU-second | Bytes per line | Acknowledgement p99, maximum |
|---|---|---|---|
| Reference lines, 18 shards on 3 nodes, 600,000 lines/s, 40 s | 329,000 | 22.1 | 1,077 ms, 1,142 ms |
| ClickHouse beside it | 243,000 | 30.7 | |
| Reference lines, 60 shards on 6 nodes, 2M lines/s, 40 s, load average 36 | 283,000 | 23.8 | 4,604 ms, 5,991 ms |

The very first attempt at 2M lines/s was refused as overloaded, and the run above had a moment without a store quorum.

## Behaviour, with 60 shards on 6 nodes

| Check | Result |
|---|---|
| 500,000 lines/s and 200 queries/s; a node and a coordinator killed, later another pair frozen | 33.0M lines stored exactly once; 12,870 answers correct, none failed; longest acknowledgement 1.76 s |
| 300,000 lines/s for 130 s; a node killed and restarted | 39.0M lines stored exactly once; 6,384 answers correct, none failed |
| Part count in that run | Level by the benchmark's criterion, at 25 parts per shard |
| Part lists of all replicas after it | Identical at the first look |
| A read at position 999,999 | 503 `replica_behind` |
| Two coordinators killed | Inserts get 503 `no_quorum`, outcome `refused`; reads work |

The second run missed the latency limits (4.5 s) at a load average of 50, with the generator itself 2.2 s late.
