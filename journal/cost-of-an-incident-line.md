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

## The second attempt

A profile of `458ca2e8` with the kernel: 20 shards on six nodes with TLS, 667,000 lines/s for 75 s, on tmpfs and a busy Zen 5. About 70% of the lines had been merged.
The rooflines are the study's, from a Xeon, and have no rollups.

| Stage | ns a line | Roofline | Largest items |
|---|--:|--:|---|
| Sockets and TLS | 604 | 265 | `send` 182, `recv` 120, cipher 95, OpenSSL 82, `epoll_wait` 52 |
| First merge | 574 | 240 | Rollups 150, page faults 59, zstd 45, copying rows 39 |
| Seal | 487 | 350 | LZ4 78, tokenizer 51, dictionaries 40, id scans 36 |
| Other code of the event loop | 434 | 50 | Copies for TLS 76, jemalloc 55; no function of ours exceeds 6 |
| Decode and gather | 460 | 150 | Scanner 190, gather 77, row builder 54 |
| Files | 272 | 70 | Pages of tmpfs 136. On ext4 the stage took 162. |
| etcd | 127 | 40 | |
| **Sum** | **2,957** | **1,165** | Across the stages: page faults 171, `memmove` 122, jemalloc 87 |

Kernels were compared with `part_benchmark`, all builds on one processor and one `tee`. Clusters ran side by side.

| Attempt | Result, ns a line | Verdict |
|---|---|---|
| [An index of string stops](json-parsing.md#an-index-of-string-stops-after-all) | −40 to −60 | Kept |
| Messages of up to 192 KiB for each shard instead of 64 | Event loops 970 to 923, and 868 to 770, with four shards a writer | Kept. A message costs about 0.1 ms. A writer of one shard still gets 256 KiB. |
| Hash tables that stay large from granule to granule | −7 in the seal | Kept |
| [Prefetches for small pieces](shard-batches.md#600-shards-on-a-quiet-machine) | −150 at 600 shards; not measured at 60 | Kept |
| Parse shapes in row order, and restart the key table, so that a service's keys stay in the cache | −3, and +3% in a seal of `nested` | Dropped. The misses fell by 12, and interning the names again cost as much. |
| Copy, hash and compare up to three vectors without a branch; intern services without one | +5 in the seal, nothing in decoding | Dropped. Sorted rows have similar sizes, so those branches were predicted. |
| Find id tokens in fixed blocks, by the carry of an addition | +6 | Dropped |
| Our own LZ4 match finders, with matches from 5, 6, 7 or 8 bytes | 110, 108, 103 and 97 against the library's 100, for up to 1.3 B more | Dropped |
| LZ4 with acceleration 3; its streaming interface | −4 for 1 B more; +30 | Dropped |
| One arena for inserts and one for other work, which split any free extent | Largest node 379 against 363 MB, and 517 against 419 | Dropped. A single arena had 438 against 581, and 305 against 388, but inserts would then wait for locks of low-priority threads. |
| A thread cache for buffers up to 512 KiB | jemalloc −20, for 48 MB and more faults | Dropped |

The same round added 2 B to an inserted line, with smaller granules for queries, and a usage count to each piece.

### Result before profile-guided optimization

Two clusters side by side, each with six shards on three nodes and 200,000 lines/s for 70 s, on four cores of the busy Zen 5. A batch has only three pieces there, so shared batches save nothing.

| Two runs | `ebc1ab7` | After the changes above |
|---|---|---|
| Thousand lines per CPU-second | 333, 342 | 314, 329 |
| Decode and gather, ns a line | 367, 364 | 377, 352 |
| Event loop with sockets and TLS | 1,029, 992 | 984, 897 |
| Seal | 508, 492 | 520, 492 |
| First merge | 390, 373 | 568, 566, of which rollups are about 145 |
| Bytes per line | 42.9, 43.1 | 44.4, 43.9 |

**Net of the rollups, a line costs what it did in 0.3.0, so the target of 1.35 times is missed again.** With profile-guided optimization, the
[main job with its queries](../docs/performance.md#ingest-with-queries-and-failures) has 1.19 times the lines per CPU-second. Ingest alone was not measured with it.

Against ClickHouse, one run each with three nodes on the same cores:

| Input | Shards, seconds | MB per CPU-second | ClickHouse | Ratio | Target | Bytes per line | ClickHouse |
|---|---|--:|--:|--:|--:|--:|--:|
| `incident`, with a retention of 180 s | 9, 600 | 158 | 56 | **2.85** | 4 | 35.8 | 42.3 |
| `nested` | 6, 60 | 105 | 66 | **1.59** | 2.5 | 317 | 309 |
| `stack-trace` | 6, 60 | 171 | 101 | **1.70** | 2.5 | 163 | 124 |

The run of 600 s had an acknowledgement p99 of 1,075 ms. 6,000 one-line requests a second cost 94 µs each, handshakes and etcd included. Only the scanner changed for these inputs, and nothing for gzip.

### What stands in the way

- **The kernels are bound by instructions and latency, not by one function.** Under callgrind with AVX2, decoding a line takes about 2,700 instructions. Of the seal and the merge, no function has more than 650.
- **Bytes and compression are in balance.** A byte of an inserted part costs about 3.6 ns on its way to three disks, and LZ4 removes one for 1.6 ns.
- **A hop costs about 0.87 ns a byte,** and each line makes 455 B of them besides its 464 B from the client. Removing OpenSSL's copies takes a record layer of our own. With read-ahead, OpenSSL 3.0 moves all
  unread bytes to the front of its buffer for each record, as we remember its source, so letting it read large batches was not tried.
- **Processors without AVX-512 have no fast AES-GCM** in any library of Debian 12.
- **Most redundancy lies between parts.** Templates, stack frames and records are 27 of an inserted line's 68 B, and we estimate 270 ns for compressing, scanning and interning them in each part anew. Dictionaries that
  parts share would remove that, but a part could then be neither fetched, read nor deleted alone.
- Reusing the files of inserted parts would save an estimated 85 ns on tmpfs and little on ext4. It would keep deleted lines on the disk, and was not built.
