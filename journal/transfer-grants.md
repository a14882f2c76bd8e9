# Transfer grants

These mechanisms have been replaced by [byte credits](byte-credits.md).

## Problem

On 30 machines, one service's 3M lines/s saturated the links of its writers, and other services waited up to 43 s. That
breaks P9. Three things combined:

- A writer refused a piece only after it had crossed the link, and 180 gateways sent at once. The link's queue also holds
  other services' pieces, staged parts, heartbeats and store replies.
- A gateway saw no congestion: only a tenth of its pieces were late, and its window's minimum of 8 MiB, times 180, exceeds
  what the cluster carries.
- Refusals were 2 ms apart whatever their size, so clients could upload refused 1 MiB bodies at 500 MB/s to each gateway.

`faults.py run saturated-links` reproduces it on one host, with a token bucket on each of nine machines' links.

## Options

| Option | Verdict |
|---|---|
| A loss- or delay-driven window for each service at each gateway | Not built. A gateway of the floor sees four requests of the storm a second, too few for feedback, and the smallest window of one request each already fills a writer's link. |
| A configured link rate | Not built. The default would be wrong, and nodes share a machine's link. |
| **The writer grants each large transfer**, round-robin between services, in a window that follows the transfer time | Chosen. Only the receiver sees the sum, and a refusal costs no rows on the link. |
| Grants for every message | Not built. A call costs 20 µs, and a busy gateway flushes all shards just before the seal. |
| **Refusals spaced by their size**, at 4 MB/s for each gateway, for at most 8 s | Chosen. An HTTP/1.1 client cannot reuse the connection meanwhile. |
| Not reading a refused sender's next body | Not built. The kernel has already advertised a window that holds the whole body, and closing the connection costs a handshake. |

A piece needs a grant above 256 KiB, or above 2 KiB when it belongs to one service that has 256 KiB unanswered at this
gateway. Mixed batches of ordinary size never ask.

## Measurements

Nine nodes with TLS on six cores, 50,000 lines/s of other services, and a storm of 30 s from 200 open-loop senders that
open further connections without limit. One run each; the two changes were measured together.

| Links, storm, its writers | Code | Others' p99 | Others' maximum | Lines stored | Peak memory |
|---|---|---|---|---|---|
| 500 Mbit/s, 600,000 lines/s, one | Before | 12.2 s | 20.8 s | 11.1M | 390 MiB |
| | After | **1.11 s** | 1.31 s | 17.6M | 164 MiB |
| 200 Mbit/s, 400,000 lines/s, three | Before | 9.2 s | 17.0 s | 10.3M | 200 MiB |
| | After | 1.77 s | 2.49 s | 11.8M | 149 MiB |

The first is the shape of the floor, and is the scenario. In the second, by arithmetic, staging a full part takes about
200 ms on the slow link, and the storm's uploads and retries alone exceed every link towards the end. No server can prevent
that from clients whose concurrency has no limit.

## Huge requests

The [independent check](independent-check.md) then broke P9 with another shape: three machines on 100 Mbit/s links, and
12 connections that send 28 MB bodies, each of which takes over 2 s of a link. Other services send 1.1 MB/s in 670 batches.
Runs of `storm_of_huge_requests` after each step:

| Change | Failed attempts | One line, maximum | 1 MB, median and maximum |
|---|---|---|---|
| Grants only | 405 | 20 s | 19 s, not recorded |
| A share counts against a lighter one for at most that one's cost; pieces over 2 MiB use the bulk connection | 5 | 4.8 s | 4.7 s, 19 s |
| Small transfers may pass a huge one | 47 | 9.6 s | 6.6 s, 21 s |
| Bodies above the admission limit are read in turn, at half the limit a second; a grant's lifetime follows the link | 0 | 3.2 s | 2.2 s, 5.9 s |
| The same, again | 5 | 7.7 s | 3.2 s, 10.2 s |
| The pacing limit is held for 10 s; five runs | 0 to 1 | 3.1 to 4.3 s | 1.3 to 3.1 s, 4.5 to 12.8 s |
| Only late pieces start the pacing; three runs | Not recorded | Not recorded | 1.3 to 3.8 s, 8.6 to 13.8 s |
| The held limit then doubles, and an upload is paced for up to 60 s instead of 20; four runs | 0 | 3.6 to 4.8 s | 1.3 to 2.2 s, 3.8 to 9.4 s |

- One request had filled the window of 8 MiB, so even one-line batches were refused for having "used their share". The new
  rule also replaced a special case for large bodies that were still being decoded.
- The third step removed refusals by the writer, but not the delay. `ss` showed why: the uploads alone kept 50 ms in each
  link's queue, and BBR, which had measured a round trip of microseconds, gave every other connection about 16 packets in
  flight, or 0.4 MB/s. Sharing a full link fairly is not enough; its queue has to drain.
- Pacing ended the congestion, so the limit was lifted and all uploads resumed together. Hence the hold. The slowest batches
  then came after the 22nd second, when the hold and the longest delay both ran out.
- Other services are no longer refused, but they are still slowed to about 4 s whenever a whole batch takes longer on a link
  than the part interval. The gateway learns of that only from late pieces.
- Pacing first followed any congestion. A bulk import of 32 MiB batches on two shared cores then took up to 7.2 s for a batch
  in one run, and 1.8 s in another. Pacing was only the suspected cause, but a busy event loop alone no longer starts it.
- Reading one huge body at a time at all times was rejected, because one slow client would hold up fast ones. So was
  clamping the receive window, which the kernel's autotuning overrides. A body that exceeds the limit of a congested
  gateway is more than a second of its whole capacity, so pacing only those costs a healthy cluster nothing.

## On the floor

The 4x burst of [release 0.1.0](scale-of-release-0.1.0.md#a-burst), on 30 machines. The first run with grants was dominated by an etcd leader
on a slow machine, but it also showed a fault of the grants. Event loop lag makes a transfer late as a queue does, so on that
machine the window stayed at its minimum of 128 KiB, and 75 kB pieces of an ordinary busy service were refused. The minimum is
now 1 MiB. `saturated-links` then gave a p99 of 1.12 s and a maximum of 1.29 s. Judging the delay against a recent minimum was
not built, because the lag varies as much as the queue does.

The later runs changed both that minimum and the coordinators' machines, so the gain of each alone is not known.

| Run | Others' p99 and maximum | p99 of their generators' own lag | Others' refusals | Lines given up |
|---|---|---|---|---|
| 128 KiB; coordinators beside nodes; 4 generators | 42 s, 60 s | 34 to 39 s | 11,488 at one generator | 11,000 |
| 1 MiB; coordinators apart; 4 generators | 8.7 s, 10.1 s | 7.6 s | 0 | 0 |
| The same cluster; 10 generators | 4.3 s, 12.7 s | 2.1 s | 128 | 0 |

Four generators cannot send 5M lines/s through their links, so the second run mostly measures them. In the third, each second's
p99 rose to 5.9 s four seconds into the burst and fell steadily to 1.4 s at its end. The busiest machine used 3.0 of 4 cores and
none received over 190 MB/s. Of the sampled refusals, most were conflicts between two writers of one shard after hedges. The
surge of new TLS connections at the start of the burst is a suspect for the rest; it was not traced.

## Open

The independent check still fails `storm_of_huge_requests` in some runs: 10.03 s on `0b9ae1e` and 13.9 s on `0da3874`, against its
limit of 10 s. Two further runs of `0da3874` had maxima of 5.0 and 7.6 s, and one run of each of the other 13 storms at most 4.4 s.
In timed runs the slow batches began about 6 s into the storm, when its first uploads end together and no piece has been late
yet. A huge piece is then also hedged while it is still in transit, which doubles its bytes. Pacing from the writers' transfer
times, and no timed hedge for a piece that is still being sent, are the next things to try.
