# Telling a full link from a late one

## Problem

The link window shrank whenever round trips were 20 ms late, [whatever the cause](bugs/bug-late-pings-throttle-links-with-room.md). Two estimates were meant to undo that, an external delay and a guaranteed rate,
but the throttle disabled both. Without any window, `upload-flood` falls to 14 to 17% of its links' rate.

## The rule

**A link with a queue runs at its capacity, and no earlier rate can have exceeded that.** While every round trip is late, `LinkMeter` reads the machine's interface counters every 100 ms, and compares the busier
direction's rate with the peak of such samples.

| The rate | The window |
|---|---|
| Is within 10% of the peak, for the second time in a row | Halves |
| Is within 10% of the peak for the first time | Stays |
| Is lower, or higher | Doubles if it is half used, or grows at once by what the link has carried before |

A mistaken halving lowers the rate, which the next sample sees, so the throttle cannot sustain itself. A full link needs no probe: in `upload-flood`, its rate stayed within 3%, and 98 to 99% of the samples were at the peak.
The peak decays over a minute, and within a second if waiting transfers cannot reach it. Timely round trips read no counter.

That deleted the external delay, the time of the last waiting upload, and the uploads' `GuaranteedRate`. The largest window rose from 16 to 64 MiB, because credit can be held for two pings of 100 ms.

The kernel accepts bytes without credit, which would break the rule in both directions:

- A body that waits in a socket's buffer has crossed the link, so throttling it leaves the rate constant. An upload's credit therefore ends when its bytes have been read, and an upload needs none while most of its rest is in the buffer.
- In a flood, `ss` showed buffers of 8 to 33 MB on every connection that had uploaded once, and whole bodies in them. New connections had 131 kB. So buffers are locked while the link is full.

## Options

| Option | Result |
|---|---|
| A ping also records its peer's minimum round trip | Kept. Alone it fixes distant sites, but no delay that begins later. |
| A delay that outlasts 300 ms at the smallest window is external | `upload-flood` fell to 9%: traffic without credit keeps a real queue. |
| A late ping counts only while most granted steps are overdue | The simulated `burst` fell to 1.42, against a limit of 1.5. |
| Both of those | 4.1 s after a gateway's death, because each test of the delay returns to the smallest window |
| Shrink at 3/4 of the last minute's peak, and probe upwards once a second | Not built. A steady load is always at its peak, and each probe queues on a full link. |
| One sample within 20% of the peak | `late-cold-start` took 4.3 s. A quarter of the samples on a link with room passed for full. |
| One sample within 10% | 2.1 to 3.5 s, against 1.9 to 2.5 s with two, in six seeds |
| Samples of 50 ms, and one suffices | `upload-flood` 25%, in one run |
| Credit that always lasts until the ping's reply | `late-cold-start` took 2.2 to 4.0 s instead of 1.3 to 1.9 s. |
| A smallest window of 15, 25, 30 or 50% of the capacity | `upload-flood` 41%, 33 to 46%, 39% and 26%: no gain |
| Lock the buffers only while an upload waits | 30 and 36%. They grow while a body is read. |
| Lock them always | 51 and 52%, but a client that is 100 ms away would get about 1 MB/s. |

## The flood, step by step

Goodput in the last 20 s of `upload-flood`'s first flood, relative to the links' rate, for each run. Up to six clusters shared six cores, at load averages of 47 to 105, so only the last row differs clearly from the first.

| Version | Goodput, % |
|---|---|
| Release 0.4.0's window | 20, 28, 33, 34, 41, 41, 43, 43, 44, 45, 45, 46, 46 |
| The rule, and credit that ends at the arrival | 30, 34, 40, 40 |
| No credit for a body that has mostly arrived, checked before and after its wait | 27, 29, 33, 33, 41, 41, 44, 47 |
| Also checked every 100 ms | 27, 37, 42 |
| **Also locked buffers** | 41, 45, 52, 54, 55, 55, 55 |

We first blamed the deleted guarantee for the second row, and then the discarded bodies, but those took only 1 to 16 MB of the 120 MB that crossed a link in 5 s.
The check every 100 ms gained nothing here. It stays because it bounds what a mistaken halving costs a buffered body.

## The cold start

With the window out of the way, `late-cold-start` still took 2.2 to 2.5 s. `ClientCredits` starts with 2 MiB, or 512 KiB for all new connections of one size, and earns 250 ms of the rate at which writers take the rows.
A new writer is sent offers, on cold TCP connections. If those take nearly 250 ms, the credit hardly grows. [That is a bug of its own](bugs/bug-cold-start-waits-for-credit.md).

## The other users of late round trips

| User | Finding |
|---|---|
| A writer's reads of offered rows, which replaced the transfer grants; query results; refused bodies | They share the window, so the rule covers them. A refusal is now delayed only if the link is full. |
| A writer's handover | It allows more time while this node's round trips are late, for any reason. That is unchanged (`is_late`). |
| `GatewayHealth` and `QueryCredits` | They measure the event loop and the queries, and no ping. |
| `MachineHealth` | It compares machines with their median, and no demotion makes a later sample slower. The two simulated scenarios demote nothing. **But the median starts at 1 ms, and moves by 1/64 for each sample.** In three of five cold starts behind a late gateway, one of three storage machines was avoided for 10 s. Not changed. |
| The shards' `GuaranteedRate` | Kept, and not measured without. It exempts traffic, and throttles none. |

## What stands in the way

- A link whose capacity varies by over 10% within a second rarely counts as full. Neither does a container's interface on a link that others share. Floods there meet only `ClientCredits`. Neither case was measured.
- Without `/proc/self/net/dev`, or on loopback alone, the link is never full.
- Constant traffic without credit that is ten times the paced traffic looks like a full link while round trips are late. Paced transfers then get 128 KiB for each round trip.
- Buffers that grew before a flood stay large, and Linux before 5.15 cannot lock them.
- `ClientCredits` still counts an offer's transit as queueing. From 250 ms on, it admits less than the path carries, until the writer's credit has grown enough for pushes.
