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
[main job with its queries](ingest-roofline.md#the-main-job-at-c54be4b) had 1.19 times the lines per CPU-second.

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

## The third attempt

With profile-guided optimization, [ingest alone](../docs/performance.md#ingest-alone) has 1.08 times the lines per CPU-second of `ebc1ab7` by the medians, which is within the noise. Divided by the figure of
ClickHouse in the same run, it has 1.01 times. A line costs 3,940 ns on that Zen 3, which is 3.4 times the roofline of 1,165.

Everything below ran on four cores of a Zen 4 with a load average of 110 to 250, so only figures of one row, or of one column of runs, can be compared. The variants of `part_benchmark` read the same lines at
the same time on one processor. Two copies of one binary differed by up to 8% in a stage. Commit `2432ae3a` has the variants.

A profile of three nodes with TLS, six shards and 200,000 lines/s for 100 s, on tmpfs. It was short of CPU, with an acknowledgement p99 of 3.8 s.

| ns a line | Event loops and sockets | First merge | Seal | Decoding | etcd | Files and transfers | Sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| Measured | 2,046 | 1,021 | 967 | 533 | 406 | 471 | 5,445 |
| Roofline | 315 | 240 | 350 | 150 | 40 | 70 | 1,165 |

The largest functions were `memmove` in the event loops with 269 ns, the JSON scanner with 210, the seal's loop over the rows with 157, LZ4 with 139, the kernel's copy from sockets with 127 and the gather with 119.
Four of those six read or write rows that are not in the cache.

### Four times ClickHouse

The ratio over 600 s was 2.85 above, and 2.81 with profile-guided optimization on this host, so a line must become 30% cheaper. No function has that much, and these attempts therefore each remove a whole step.

| Attempt | Kernels, ns and bytes a line | Nodes' CPU in clusters side by side | Verdict |
|---|---|---|---|
| Inserted parts without LZ4 | Seal −84, −98 and −130; an inserted line has 119 B instead of 69 | +8, +8, +11 and +16% | Dropped. Three copies of the further 50 B cost more than LZ4. |
| Granules of 4,096 rows in inserted parts, instead of 512 | Seal −17, −17 and +3; 65 B instead of 69 | −4 and +2% | Dropped. It is within the noise, and a query of a small service would decode eight times the rows. |
| A part every 2.7 s instead of 0.9, so a third of the parts, messages and appends | | −7, −8, −13 and −16% | Rejected. An acknowledgement would take up to 3 s, and in two of the runs fewer lines had been merged at the end, so some of the gain is postponed work. |
| No second merge | −380 and −520, by leaving out the stage; 32.0 B instead of 30.2 | | Rejected. It stores 6% more, and a shard would keep 80 parts for each hour. |
| No TLS at all, as a bound for any faster record layer or cipher | | −8 and −15% | Not an option |

Each cluster had three nodes, two shards and 67,000 lines/s for 60 s. All but the last run were short of CPU, with acknowledgement p99s of 2 to 36 s. **The last three rows together would about reach the target,
and each breaks a promise or a limit.**

### The second merge copies granules

Neighbouring parts overlap by a second, so the second merge decodes the first and the last granule of every service. In this variant the first merge ends a granule of a busy service after the first source's
last timestamp, and before the last source's first one. The granules between then overlap nothing. The input was 6.4M lines, merged 48 and then 4 at a time.

| | First merge, ns | Second merge, ns | Bytes a line after each |
|---|--:|--:|--:|
| Unchanged, two runs | 934, 833 | 520, 380 | 31.98; 30.22 |
| Services with 100 rows in the first source's time | 965, 843 | 475, 342 | 32.39; 30.40 |
| With 30 rows, first run | 1,061 | 462 | 33.34; 30.42 |

**It saves 14 to 29 ns, or under 1% of a line, for 0.6 to 1.3% more bytes, and was dropped.** The calculation above had predicted 33. A second merge spends 80% of its time on repacked rows, and most services
have too few rows in 48 s to fill a granule of their own.

### Rollups and stored bytes

Building rollups was 264 ns of the profile above, so it adds 5.1%. It added 6.1% in a profile of 87 machines, and [8% on a Zen 5](stored-rollups.md#what-stands-in-the-way). The limit is 6%, and the roofline is about 40 ns.
In `part_benchmark`, tables take 147 of 249 ns and fragments 51. Each cell has the change of the first merge in ns a line, in three runs, and then that of the merged bytes.

| Attempt | `incident` | `nested` | Verdict |
|---|---|---|---|
| No rollups at all, as the bound | −407, −295, −295; −4.0% | −3,655; −3.1% | |
| No tables in the first merge | −234, −174, −193; −2.1% | −3,291, −2,788, −2,730; −2.5% | Rejected. It meets both limits only if no later merge builds the tables either, and counts by a field would scan the last 25 minutes in any case. |
| No tables for a service with under 1,024 rows in a part | −5, −41, −41; −0.7% | −1,313, −1,420, −1,286; −1.1% | Rejected. The busy services are the cost of `incident` lines, and a count of all services would scan every small one. |
| Group rows without a branch on whether a group is new | +20, +18 in `TableBuilder` | −3, +20 | Dropped. The branch is predicted in large services, and each row now waits for the store of the one before. |
| **Reject a field by the value count of its page,** before its values are formatted and spread to the rows | −21, −12, −1 in `AggregateCollector` | −240, −458, −578 | Kept. The parts are the same, byte for byte. The changed functions had no profile guidance. |

A cluster stores 4% more than `ebc1ab7` after 130 s, against a limit of 3%. Rollups add 4.2% to a part of the first merge and 2.0% to one of the second, which is what a shard keeps. Besides the two rows
without tables, we tried to shrink the parts that wait for their first merge:

| Attempt | Bytes of an inserted line, from 68.6 | Cost | Verdict |
|---|--:|---|---|
| zstd instead of LZ4 | 49.5 | Seal +670 to +730 ns, first merge +310 to +360 | Dropped |
| Granules of 4,096 rows | 64.6 | Slower queries of small services | Dropped |

### Other inputs

The roofline of an `incident` line is 2.5 ns a byte. Three nodes with 12 shards took 17 ns a byte for `nested` and 13 for `stack-trace`, but both were short of CPU.

| Share of the profile | Event loops and sockets | First merge | Of which rollups | Seal | Decoding | Files and transfers | etcd |
|---|--:|--:|--:|--:|--:|--:|--:|
| `nested` | 37% | 24% | 11% | 13% | 8% | 9% | 9% |
| `stack-trace` | 50% | 11% | 2% | 15% | 6% | 8% | 10% |

For `nested`, the two attempts are the rows above: the kept rejection of fields saves 4 to 6% of the first merge, and no tables for small services would save 15 to 18%.

| Attempt, ns a line | Result | Verdict |
|---|---|---|
| `nested` without LZ4 in inserted parts | Seal −383, −136 and −76 of about 3,300, for 42 B more | Dropped |
| `stack-trace` without LZ4 in inserted parts | Seal −1,042, −853 and −892 of about 3,500, for 602 B more | Dropped. At 3.6 ns a byte, those bytes cost 2,200 ns. |
| `stack-trace` with zstd in inserted parts | Seal and first merge +2,600 to +3,000, for 145 B less | Dropped |
| `stack-trace` without the words of its frames in the rollup | First merge −285, −305 and −288 of about 2,700 | Rejected. It is 1% of such a line, and every search for a word would scan each service with stack traces. |
| Copy a decoded batch with non-temporal stores, since it is next read much later | `incident` +5 and −8 of 56; `nested` +62 and −30 of about 240 | Dropped |

### gzip bodies

Inflating an `incident` line takes about 490 ns, which is more than decoding it, and an eighth of the line's whole cost. These are medians of nine passes over bodies of 500 lines, in three runs.

| Inflater | ns a line | Verdict |
|---|---|---|
| libdeflate 1.14, as it is | 487, 516, 520 | Stays |
| The same without the CRC, as a bound for a faster checksum | 436, 465, 480 | |
| ISA-L, which can stream into the decoder | 516, 545, 539 | Dropped |
| libdeflate 1.26 | 467, 465, beside the last two runs | 10% faster. A build on a newer distribution gets it with no change. |
| zlib | 1,233, 1,441, 1,310 | |

We know of no faster inflater, so we take 440 ns as the roofline.

### One-line requests

A request cost 144 µs in a profile of an overloaded cluster with 6,000 senders, with its share of the handshakes. Sending took 19 µs, OpenSSL 20, `epoll_wait` 7, receiving 4, the allocator 5 and etcd 13. No function of ours had more than 3.
The roofline is one `recv` and one `send`, which is a sixth of the total. Three clusters with 2,000 senders each then ran side by side for 40 s, four times:

| Nodes' CPU for a request, µs | Run 1, short of CPU | Run 2 | Run 3 | Run 4 | Verdict |
|---|--:|--:|--:|--:|---|
| Unchanged | 137 | 91 | 83 | 71 | |
| Each connection keeps OpenSSL's buffers | 141 | 85 | 74 | 71 | Dropped. It saves 0 to 11%, for about 34 KB on each idle connection, or 500 MB on a node with 15,000. |
| Clients' sockets are polled every 100 ms instead of 20 | 145 | 81 | 86 | 67 | Dropped. It is within the noise, and takes up to 80 ms of an acknowledgement's limit. |

Two earlier runs, which shared their cores with a compiler, gave −8 and +7% for the buffers and +5 and −15% for the polling. Without TLS, a request cost half as much there.
