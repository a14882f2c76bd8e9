# Goodput collapsed on a host that was short of CPU

- **Found by** `faults.py run floor`. **It is fixed only in part.**
- **Symptom.** With more load than the cores could take, almost nothing was acknowledged, and gateways answered `no_quorum` without any fault.

## Trace

36 nodes with 12 shards and three coordinators were pinned to one core of a busy host, which takes 400,000 lines/s, and `wintrail-bench` offered 700,000.

| Each second | At 400,000 | At 700,000 |
|---|--:|--:|
| Acknowledged lines | 400,000 | 0 to 330 |
| Parts | 13 | 3 to 10 |
| Pieces; resent ones | 4,800; 0 | 2,200 to 4,200; 1,300 to 2,200 |
| Refusals | 0 | 600 to 2,300 |

The peers were declared silent 2,800 times in that run. In later ones the generator opened 1,500 connections a second, because it leaves a gateway whose probe takes 250 ms.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Credit returns when a writer has the rows, so gateways admitted everything while commits took longer than their timeout. | `CommitWindow` limits the unacknowledged bytes while the event loop is late and a request is overdue. | `KeepsItsGoodputAndRefusesTheRestWhileShortOfCpu` |
| A refusal takes about half the CPU time of a success, and `no_quorum` came at once, so retries used up the core. | Such refusals are delayed until 3.5 s after the arrival. | The same |
| Each slow gateway asked 16 others for their delay four times a second. | Once in 5 s while most are slow. | `RarelyAsksTheOthersWhileAllAreSlow` |
| Each resent piece forced a seal. Once commits worked again, that made up to 56 parts a second. | A token bucket for each shard. | `ResentPiecesGetABurstOfImmediateSealsAndThenFew` |

The delay also applies to small bodies on a full link. That raised the load simulator's `new-agents` at full size from 0.92 to 1.07, and cut the ordinary clients' timeouts
from 2,127 to about 670. CTest now runs it at that size.

## Result

Lines a second during the overload, on one core. These are single runs on a host with a load average of about 100, and repetitions differ by several times.

| Nodes, offered | Before | After |
|---|--:|--:|
| 12, 1,200,000 | 23,000 to 48,000 | 107,000 to 139,000 after the first 9 s, with clients that wait 10 s; with the default ones, near 0 for up to 25 s, and then about 110,000 |
| 36, 700,000 | 0 to 330 | 200 to 20,000 |

**What remains:** if accepting and refusing the retries alone fills the cores, goodput stays low. `floor` itself was not run again.

**Cost.** Refusals of a starved gateway take 3.5 s. After such an overload, admission doubles about once a second instead of opening at once.

## Failed attempts

- The window alone left goodput at 0, because of the refusals.
- A window that opened as soon as the loop had recovered let its backlog in at once, and collapsed again.
- Holding requests for 10 s gave 280,000 lines/s with 36 nodes, twice, but 40,000 on average at 8 s. In `new-agents`, whose clients time out after 5 s, it lowered the goodput to 0.80.
- The window also throttled inserts when a flood of queries made the loop late: their median was 4.6 s against 1.0 s in one pair of runs. It now stays open then
  (`IsNotLimitedWhileAQueryFloodDelaysIt`), so an overload of inserts during such a flood can still collapse.
- The window let a shard that was down delay healthy ones for a minute after one stall of the gateway, as an independent tester (a model) showed: the dead
  shard's requests kept it full. The limit now ends once a request is long overdue while the loop is not late (`RequestsOfAnUnavailableShardDoNotProlong…`).
- A silence timeout of 2 s instead of 0.5 s did not help.
