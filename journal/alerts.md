# Alerts that survive a machine's failure

## The problem

A platform team's evaluation ranked the missing ruler third among its gaps. The demand was harder than what Loki or Prometheus promise: no single machine's death, freeze or
restart may lose an alert, restart its `for` time, resolve it falsely, or delay it by over two intervals.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Every node evaluates every rule, as a pair of Prometheus servers does | The query load grows with the nodes. It remains as the behaviour before format version 4. |
| Leases and state in the coordination store | Writes at every evaluation; a lease must expire before a takeover; alerts would stop with the store's quorum, although queries go on. A lease does not fence Alertmanager either. |
| No state: each evaluation reads `for` plus the window | Costs a multiple at every evaluation, and late lines or a deletion would rewrite an alert's past. It remains as the restore without a checkpoint. |
| State as a fold at aligned times, copied to two standbys | Chosen. |

The fold makes every copy of the state a valid checkpoint. So nothing needs consensus: a stale copy costs a longer range query, and two evaluators send the same alerts.
The stored lines also replace the write-ahead log that Loki keeps for remote write.

## Decisions

- **The unit is a rule, not a group.** With groups, a rollout could resolve an alert falsely: the evaluator with the new file dies, and its standby's old version of the group lacks the rule.
  LogQL cannot read recorded series, so the order within a group means nothing. A group of 1,000 rules is also divided among the nodes.
- **Standbys wait for the first holder instead of taking over by a timer.** A timer would triple the load exactly when queries are slow. A dead or frozen holder fails the call through the
  transport's heartbeats in a few hundred milliseconds, and one whose query or delivery has failed says so.
- **Catalogs are polled.** Asking down the ranking for each rule needs no catalog, but costs nodes times rules in messages, and walks far if few nodes have rules.
- **The median clock.** A clock that is ahead reads an empty future and resolves everything. With two nodes the lower one counts, which can only delay.
- **A default `query_offset` of 5 s.** A writer's death holds inserts for up to 2.5 s, which is 4% of a window of one minute.
- **An invalid file does not stop a node,** unlike in Prometheus. A node also stores lines, and one team's typing error must not block a reboot.
- **`limit` keeps the alerts.** Prometheus drops them, which resolves them in the middle of the storm that exceeded the limit.
- **A removed rule sends no resolution,** because another node may still have it, or the same rule under a new group name.
- **libyaml, not yaml-cpp.** Go's parser derives from libyaml, so both accept the same files. Merge keys and the check for repeated keys are ours.

What a node may send while others do not answer is decided in [a later entry](bugs/bug-isolated-ruler-resolves-alerts.md).

## What cannot be closed

Alertmanager has no fencing token, and the last request wins. A process can freeze between its last reading of the clock and the system call that sends a resolution. The resumed node
therefore sends the present state again, which bounds the false resolution to a round trip (`CorrectsAtOnceAResolutionThatAFreezeHasDelayedAfterItsLastCheck`). Never sending
resolutions would close it, but would delay each by four minutes.

## What the simulation found

- Seed 93: after queries had hung for five minutes, a replayed resolution was already older than its retention, and was erased before it was sent. It now dates from the evaluation that finds it.
- Seed 1,194: an alert that was delivered late, just before the next evaluation time, was resolved 60 ms later. It now fires for three quarters of an interval after its delivery.
- Of eleven planted bugs, one survived at first: a standby that does not send again after a freeze. The first holder always sends, and the scripted test froze only that one. It now freezes a standby too.

## What real processes showed

- An independent check ran 150 rules at an interval of 1 s through 19 kills, freezes, stops and erased disks of single machines, against a real Alertmanager and Prometheus. All 1,867 alerts
  arrived, the median 0.2 s and the last 1.2 s after its evaluation time, and no sample was missing. Its first run showed delays of 11.6 s, which vanished with a longer listen backlog in the test's own webhook.
- That check's author found by reading that `$externalURL` in a label would change at a takeover, because it defaults to the node's own URL. Labels now see only an explicit `--external-url`.
- A reload of all nodes at once made each evaluate every new rule: 2,798 evaluations of 1,000 rules in the first minute, on three nodes. With a delay of 0.5 s before a rule's first evaluation, there are 1,960, one at the load and one on schedule.

## Cost

The target was 1,000 rules a minute over five-minute windows at 2M lines a second, in under one core. It is not reliably met. These are the cores of the query workers in each minute after the
rules were loaded, by `tools/rule-cost`. The load began two minutes earlier, so the windows are full from minute 4 on. Each row is one run, and all but the first shared a busy host.

| Lines a second, shards | Retention | 1 | 2 | 3 | 4 | 5 |
|---|---|--:|--:|--:|--:|--:|
| 1.95M, 60 | 6m | 1.47 | 0.74 | 0.79 | 0.83 | 1.13 |
| 195,000, 6 | 6m | 0.22 | 0.13 | 0.15 | 0.15 | 0.20 |
| 195,000, 6 | 1h | 0.24 | 0.13 | 0.15 | 0.18 | 0.19 |
| 97,000, 6 | 6m | 0.21 | 0.12 | 0.13 | 0.12 | |

At the full rate, the event loops added at most 0.04 cores, so the ruler itself is negligible. The nodes' total CPU time did not rise measurably (8.9 cores without rules, 8.2 to 8.6 with).

The rise in minute 5 is unexplained. The first guess was expiry, which starts then and discards a shard's cached results (`is_prefix_of` compares the first block). But the run with a retention of an hour
rose as far, so it does not confirm that. No run was long enough to show where the cost settles.

In the profile at 97,000 lines a second, two thirds of the workers' time is in `count_granule`, 27% in substring search and 9% in rollups. It hardly grows with the rate there, which suggests a fixed cost for each of the
newest minute's small parts. Nothing was optimized. What to try, after a run of 20 minutes:

- Keep a cached result when the expired parts lie before its times.
- End windows at whole minutes, so that rollups answer for merged parts. All rules would then run at once.
- Scan the new parts once for all rules that read every service.
