# The cost of an `incident` line

## Problem

The target was 1.35 times the lines per CPU-second of `ebc1ab7`. The work on the cost per byte that is described here **missed it**.

A profile of six nodes and 12 shards with TLS, at 400,000 lines/s on a busy Zen 5, gave 2,899 ns a line:

| Merges | Seal | Other user code | Decoding | Sockets | TLS | etcd | Files | Other kernel, page faults | Transfers |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 523 | 477 | 399 | 367 | 316 | 289 | 201 | 142 | 145 | 39 |

No stage has a fifth of the total, so the target needs large gains in most of them. Totals of two clusters side by side differed by up to 12%
on this host. We therefore judged each change by the profile of the functions that it touches, in one run each.

## Attempts

| Attempt | Result, ns a line | Verdict |
|---|---|---|
| The seal looks for escapes in a column's dictionary instead of in each row | −20 | Kept |
| [Thread caches are trimmed less often](allocator.md#trimming-thread-caches) | −15 | Kept |
| The merge prefetches line offsets | Not measured alone | Kept |
| The merging replica writes inserted parts through the page cache | −27 in the merge, +41 in the write | Reverted |
| Small merge sources are read with `O_DIRECT` | About −22, offset by page faults; 48 MB more | Rejected |
| Huge pages for the program's text, with `MADV_COLLAPSE` | No measurable gain | Rejected |
| Another AES-GCM library for processors without AVX-512 | 16 KiB take 3.7 µs in OpenSSL 3.0, 3.2 in libgcrypt 1.10 and 3.5 in intel-ipsec-mb | Not worth a dependency |
| Small granules at a part's ends, so that the second merge copies the others | Calculated: −33 of 272, for 7% more granules | Not built |
| Alternating time segments, so that sources never overlap | It would change the order of tied rows | Not built |

LTO and `-O3` were not tried again. About 40 ns of the sockets' time were the pacing timers of BBR, which is this host's setting.

## Result

`measure_ingest.py incident --duration 35 --cluster-flags=--secure --without-clickhouse`, on 60 shards in one site. The commits alternated on a
32-vCPU machine, each with its own generator. `faa8e80d` also has the shared row batches and the new query indexes.

| | `ebc1ab7` | `faa8e80d` |
|---|---|---|
| Thousand lines per CPU-second | 194, 258, 237 | 270, 210, 242 |
| Seconds that the vCPUs waited for the host | 17, 2, 17 | 1, 50, 2 |
| Bytes per line, mostly in unmerged parts | 47.4, 48.5, 48.4 | 51.6, 50.2, 50.2 |

**The medians differ by 3%, which is within the noise.** The rise in bytes was not traced; none of the changes above alters a part.

One run of 600 s, on only three shards in tmpfs on the busy host, gave **2.57** times ClickHouse by bytes, against a target of 4. A line took 33.6 B,
and 42.3 B in ClickHouse. 600 s at 60 shards were not measured.

## What remains

- The gateway and the writer still copy rows: 56 ns to gather them, and 18 ns in two other copies.
- Between sites, [compression](traffic-between-sites.md) costs more than all of the above saves.
