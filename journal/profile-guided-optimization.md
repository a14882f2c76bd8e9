# Profile-guided optimization

## Problem

After the large items were gone, the main job's profile was flat: no function of ours had over 2.2% of the CPU time, and the event loops spent theirs in thousands of small, branchy functions.
An [earlier attempt](ingest-roofline.md) to give the compiler a profile had lost 5 to 7%, for no known reason.

## Why the earlier attempt probably failed

Our first training repeated its conditions, and its hottest function was in `wintrail cluster down`. A node ends with `quick_exit`, which skips the handler that writes the counters. So the profile had no node at all,
and the compiler took the server's code for cold. A node now writes the counters itself.

## Options

The variants ran side by side on one busy host: 4 nodes, 24 shards, TLS, 240,000 `incident` lines and 300 queries a second. Two copies of one binary differed by up to 3%.

| Variant | Server CPU, s | Beside it | Verdict |
|---|--:|--:|---|
| A profile, ThinLTO and `x86-64-v2` | 80.5, 78.1 | 87.0, 87.1 without them | |
| The same without ThinLTO, and with `-fno-plt` and `-pgso=false` | 85.7, 85.1 | 85.1, 84.6 with ThinLTO | **Chosen.** ThinLTO adds nothing, and would optimize everything again for each test program. |
| That, trained as it is now, on other statements than the measured ones | 91.5 | 103.2 without it | 11% less. The gains of `x86-64-v2` and `-fno-plt` were not measured by themselves. |

| Where the profile comes from | Verdict |
|---|---|
| Each build trains | It would compile twice, run a cluster for three minutes, and give each build other code. |
| Samples of a running cluster | It needs branch records, which virtual machines lack. |
| **A file in the repository, renewed by `make profile`** | Chosen. It has 2 MB. A function that has changed since is compiled as without a profile. |

## Loads that were not trained

A profile can slow down what it has not seen, so three things limit its reach. Functions with fewer than 1,000 executions are removed from it, because the compiler treats an absent function as usual and a rare one as cold.
`-pgso=false` stops the optimization of rare paths for size. The training runs once with AVX-512 and once with AVX2.

It has four line shapes, with other statements than the benchmarks', and only NDJSON. On the busy host, the other five ingest protocols took 0.99 to 1.05 times the CPU time, and seven ad-hoc queries 0.97 times in the geometric mean
of one run. Single queries varied by a factor of three between two runs of one binary there, so that check could only have shown a large loss.
