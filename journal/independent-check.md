# An independent check of every promise

## The problem

The simulator and the fault tests were written beside the code, so they share its assumptions. This check was written by
a model that read only the requirements, the interface description, the manual and `--help`, and treated the binary as a
black box. The list and the current results are in [docs/internals/promises.md](../docs/internals/promises.md).

## Design

**Record first, judge later.** Clients append each request and answer to a file, with times from one monotonic clock.
The judge reads only that file. A failure can therefore be studied without a rerun, the same judge serves real machines,
and it can be fed falsified records.

**Lines are a function of three numbers** (batch, line count, creation time), so the record stays small and the judge
regenerates what was sent. Most lines share their timestamp with other batches, which is what breaks paging. The volume
comes from one fixed 4,000-line body under ever new keys and services: it costs Python nothing, is counted exactly per
batch, and checks that equal bodies under different keys are not merged.

**One rule judges every read.** For each batch in the read's scope:

| The batch was | The read must show | Promise |
|---|---|---|
| acknowledged before the read began | all of it | P7, or P1 in the final audit |
| acknowledged at or below the positions that the read reports, even with `allow_stale` | all of it | P4 |
| refused in every attempt so far, or not yet sent | none of it | P5 |
| anything | no line twice | P6 |

A quarter of the batches are never retried. Without that, a later retry would hide a `refused` request that stored lines.

| Choice | Options | Why |
|---|---|---|
| Machines | Loopback with proxies; network namespaces | Namespaces. nftables then cuts any link in either direction while clients still reach the isolated node, and the cluster has to be set up with TLS and tokens as the manual says. |
| Power cuts | SIGKILL; a copy of the disk image; ext4's shutdown ioctl | The ioctl, without a log flush, on a loop device. SIGKILL keeps the page cache, and a copy is not atomic. The same call under a running process gives I/O errors, and `fsfreeze` a stalled disk. An unsynced canary file must vanish in each cut. |
| Wrong clocks | libfaketime; a preloaded `clock_gettime` | libfaketime hangs the binary at start-up, in a recursive `clock_gettime` call. The replacement is 25 lines of C. |
| Isolation | Port ranges; process, mount and network namespaces | Namespaces, so a crashed scenario leaves no process or mount. |
| Delay | None locally | The kernel has no netem. Packet loss is local; delay and slow disks were added on real machines. |

## Can it fail?

- `doctor` falsifies a passing record in 23 ways (a lost, repeated or altered line, a stale count, a gap, a fork, a late
  acknowledgement and so on). Each breaks the promise that it targets.
- With `libeatmydata` preloaded into the nodes, so that fsync does nothing, `cut_power_everywhere` fails P1, P3 and P8a.
- A window with no request in it, an exception in a client and a record without its end all count as failures.

## What it found

No scenario of crashes, power cuts, partitions, old or empty disks, or a lost or rolled-back store ever lost, repeated or
hid an acknowledged line. The one serious failure came from a fault that the checksums were not designed for.

| | Failure | Outcome |
|---|---|---|
| F7 | **Permanent loss from one bad disk.** A part file on a running node was overwritten with another intact part. It passed all of its own checksums, so queries returned the wrong lines, and a merge then spread them to all three replicas: `a b c d` became `a b c c`. | Fixed: section checksums are salted from the log entry. |
| F1 | `wintrail insert` cut batches at newlines, so arrays and indented objects became text: 2,000 objects were stored as 12,002 lines, with exit code 0. | Fixed |
| F4 | With 11,000 parts and 25 queries a second, 55 scans took over 8 s, and no 503 was sent. They took 0.1 s at 7,000 parts. | Fixed: small parts stay open, and scans that would join a backlog are refused. |
| F3 | A replica that was given another shard's log stayed `starting` for good, and advised `restore-log`. | Fixed: a log names its shard. |
| F6 | A line with the timestamp 2⁶³ − 1 was acknowledged, and no query could return it, because `end` is exclusive. | Fixed |
| F5 | On SIGTERM, `wintrail insert` waited for the whole `--flush-interval`. | Fixed |
| F2 | A repeated `admin remove-node` failed, although administration is documented as safe to repeat. | Fixed |
| F8 | After all blocks had expired, one to three staged files stayed on disk for over 120 s, in 4 of 10 runs. | Fixed in two steps. Staged merge results expire with their blocks, which left a file on a restarted node in 2 of 8 runs; F9 is the rest. |
| | A wrong default for `--scrub-bandwidth`, a cache missing from the manual, and no word on upgrades. | Fixed |

F7 was found by luck. `swap_files` passed its first stage once, and failed it on another seed, when a query arrived before the
scrub. Only the deterministic scenario written afterwards showed that a merge makes the damage permanent. The first fix
that came to mind, comparing size, rows and time range with the log entry, would not have caught it, so that scenario
swaps parts that are equal in all three.

Guesses that were wrong: a clock 40 days off would let retention drop everything; two replaced replicas that still reach
each other would answer from stale data; `cluster bootstrap` on a wiped store would start a second history; a request with
190 MiB of rows would be refused forever by a service's share of the buffer. All four held.

## Corrections to the checker

These checks failed because they were wrong. The model that wrote the replication code reviewed the first three changes.

| Failure | Cause | Change |
|---|---|---|
| Acknowledgements of 3 to 9 s | The last requests of a window ran into the next fault, on their own gateway. | A pause of 2.6 s after each window. The limit is unchanged. |
| A backlog of 3,700 parts drained in 63 s, not 60 | It shared a scenario with S2, and so its 4 MB/s budget. | A scenario of its own at the default budget, with 12,000 parts. That one found F4. |
| Changed log entries | A `starting` replica shows its unverified local log. | Only the logs of active replicas are compared. |
| A batch had 9 of 150 lines in the final export, and 150 afterwards | It had been abandoned with the outcome `unknown`, and was committed 13 s after it was sent, between two pages. That is allowed, and the export is not a snapshot. | Such batches are retried before the audit, and must then be whole and single. |
| `/ready` was 503 three seconds after the start | It now waits up to 15 s for TLS connections to peers, as documented. | The check waits that long first. |
| `/` did not redirect to `/ui` | The expected text assumed an absolute `Location`. | A relative one is accepted. |

After F8, `expire_lines` was weakened to allow a restarted node a staged file for 64 entries, as the manual then did.
That was a mistake: entries are no bound in time, and retention is also how an operator deletes lines. The check is
strict again, and F9 is what it had hidden.

## The promises that had no scenario

A second model, under the same rule of reading no code, wrote scenarios for the 13 promises that were "not checked", and
for those that a second reading of the manual added.

**Storms.** "Does not starve" needed a number before the first run: 99% of another service's batches are acknowledged
within 10 s, retries included, in each of four sizes. Links carry 100 Mbit/s, and the other services use 1.1 MB/s.

| Storm | Others before the fix: failed attempts for about 670 batches, slowest batch | After |
|---|---|---|
| 60 connections, 8 MB in gzip | 240, 17 s | 0, 4.2 s |
| The same from another client address | 379, 21 s | 0, 1.9 s |
| 12 connections, 28 MB | 405, 28 s | 0, 8.3 s |
| 120 connections, 2 MB with 5% of other services | 72, 8.3 s | 4, 4.4 s |
| 300 connections with a 0.55 s scan, all nodes on one core | 515, 45 s | 0, 1.5 s |
| 4 kB or 200 kB requests; 2 MB at one gateway; exports; 8 MB on one core | At most 1, 4.4 s | |

The first guess was that a "sender" is a client address, and a second address refuted it. The failing storms had in common
that one piece occupied a link for 0.6 s or more. The fix was developed against these scenarios, so three more were
written afterwards from the manual's new definition of a sender: a new connection for each request, connections shared
with the other services, and 56 MB in gzip. All three passed at once, with no failed attempt.

| | Failure | Outcome |
|---|---|---|
| Q8 | Once, on `7f23ae2`, a node that had just started answered 503 despite `allow_partial`. The record lacked the body, and one attempt to reproduce it got a 200. | A node now loads its saved map before it serves, which removes the likely cause. The record keeps the bodies. |
| F9 | An insert that was interrupted between staging and the log stayed on all three disks of an idle shard for good, whatever the retention. | Fixed: an idle shard appends empty entries. |
| F10 | Large requests starved other services, whose one-line batches were refused as having "used their share". | Fixed for gzip; see below for the rest |
| F11 | Under a flood of scans, new TLS connections were closed without an answer, so inserts took up to 45 s. After the first fix, starved queries still ended in a 400, which clients do not retry. | Both fixed |
| F12 | `WintrailStoreNeedsRestore` stayed silent after a rollback that had left the cluster map unchanged, which is the usual one. | Fixed |
| F13 | With two emptied nodes, `restore-log` restored from one replica without `--allow-data-loss`. | Fixed |
| F14 | `/ready` stayed 200 on a node that reached no other process of a 24-node cluster. | Fixed |

On `0b9ae1e` the storm of 28 MB requests failed again: one of 15 batches of 1 MB took 10.03 s. The run was not repeated,
and the limit stands. Its uploads fill the gateways' own links, and the 8.3 s above was already a thin margin. On
`0da3874` it failed too: 24 failed attempts, and one-line batches of up to 13.9 s. One run of each, on 12 and 4 cores, cannot
say whether that commit made it worse.

On `8d134fd`, `drain_backlog_of_12000_parts` had 73 of 3,091 queries refused as overloaded, on four cores that it shared
with other work. It passes on twelve, so S1's queries need spare CPU at that part count.

These checks were wrong, and were corrected without changing a limit. The model that leads the project reviewed each.

| Failure | Cause | Change |
|---|---|---|
| Memory grew by 35 MiB with 1 GiB of data | The index cache and the hour of batch keys were still filling. Both have their own bounds. | Memory is measured with both at their minimum: 17 MiB before and after. |
| Two of 13,888 storm requests got no answer | Probably 900 Python threads that starved each other past the header timeout. | One event loop, with 3,000 connections and four times the requests. |
| A part of a newer version was called damaged | The log holds the checksum of the original file, and cannot be forged from the documented layouts. | The part must be refused and kept. A real newer part is not checked. |
| A newer `cluster_map` file was replaced | It is a copy of the store's map, which was not newer. | The store is down in that scenario. |
| The refusal of a newer log named no version | It said "version is not 1", and the check expected a 2. | Any mention of the version counts. |
| A healthy cluster had an alert | The test disks are smaller than the rule's 4 GiB. | Exactly that alert is expected. |
| The UI searched for `/payment timeout` | The input already had the focus. | `Esc` comes first. |
| `fill_disks` saw acknowledgements with two full disks | etcd ran out of space, and its coordinator discarded the member's data, which gave the node room. The stalled acknowledgements came within 40 ms of that. | Nodes reserve 512 MiB, more than a coordinator frees. Three seeds pass, though in none did the second coordinator discard its data. |
| An insert after a restore failed | It used a pooled connection to the node's previous process. | A request before it renews the connection. |

## Separate machines

Four VMs ran the cluster and a fifth ran `observe`. The host cuts one VM's power at a time, dropping its unsynced writes,
so for a simultaneous cut every process was first stopped with SIGSTOP, within 50 ms of the others (once, one machine was
2 s late). An unsynced canary file was empty after each such cut.

| Commit | Faults | Acknowledged lines | Result |
|---|---|---|---|
| `25330e0` | One machine; then all | 4.0 million | Passed |
| `f230e85` | With delay, loss and capped IOPS: all machines, then an empty store and node while another lagged; all, then a rolled-back store; one, then an old disk | 2.4 million | Passed |
| `36902a8` | The same, with all machines in the third cut | 2.8 million | Passed; converged within 10 s |
| `0b9ae1e` | The same, and then one machine | 3.9 million | Passed; converged within 20 s |

## What it does not show

Faults meet a load of 20,000 lines/s on at most five machines, and queries are timed at a tenth of the required rate on
minutes of data, so nothing here supports a claim about full scale. Timing is not controlled: a seed repeats the
choices, not the interleaving.
