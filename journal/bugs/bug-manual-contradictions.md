# The manual contradicted itself

**Found by** a model that compared the documents. Each page had been updated without the others, or described a bug as intended.

| | Contradiction | Resolution |
|--:|---|---|
| 1 | Operations advised an empty disk, which the runbook forbids. | [Both say to keep the disk](bug-manual-advises-empty-disk.md). |
| 2 | The pause is at most 2.5 s, but longer ones were measured. | The limit stays. [The rebuild's stall](bug-batch-keys-in-one-reply.md) is fixed, and overloads are known issues. |
| 3 | The README said that two pages list every miss. | It no longer does, and has the clone's and the overloads' misses as known issues. |
| 4 | A refusal takes at most 5 s, but the wait for credit took 20 s. | [That wait is at most 3.5 s](bug-slow-acknowledgements-under-overload.md). |
| 5 | Only a give-up may invalidate a tail cursor, or any restore or rollback. | The promise stays. **Open:** without a give-up, a cursor is refused if a rollback has replaced its entry, or `restore-log` finds a fork before it. |
| 6 | In a storm, other services get no refusal, finish within 10 s, or wait longer. | The first two are the checks of two different loads. A longer wait is a known issue. |
| 7 | Queries continue without a store quorum, but failed at a gateway with an old map. | [Nodes exchange their maps](bug-forked-cluster-map.md), and the routing page says so. |
| 8 | Every transient failure is a 503, but connections are closed, and two codes were unlisted. | The codes are listed, and a flood's closures are a known issue. A begun answer can only be reset, and `omelasticsearch` retries only after a closure. |
| 9 | `/ready` fails on any isolated node, or only from 24 nodes on. | [It fails at every size](bug-isolated-node-stays-ready.md). |
| 10 | An external etcd's rollback needs 4 s of downtime or not, and roles are supported or not. | Only one behind an HTTP proxy needs the downtime. Both pages rule out roles. |
| 11 | Deduplication needs ten lines, or ten distinct sub-second times. | Both pages say the latter. |
| 12 | The runbook forbade deleting files, and then advised it. | The rule lists its exceptions. |

## The tail cursor stays refused

A replica that cannot reach a peer delivers an entry that only it has applied. If its disk is then lost and the store is rolled back, other lines take that position.
These remedies were weighed, and none was built:

| Remedy | Why not |
|---|---|
| Continue at the cursor's position | It skips the lines that have replaced the entry. |
| Continue at the last confirmed block | The entry was never acknowledged, so its sender repeats it, and the tail delivers those lines again. To omit them, the cursor would need every batch key of the entry, and a block does not record which rows a key has. |
| Withhold unconfirmed entries | A lone replica cannot tell them from entries that the other two have acknowledged. Its tails would stall without an error, and their `history` would lack acknowledged lines. |

**Test.** `SecondHistory.TailCursorOutlivesARollbackWithoutAGiveUp` is expected to fail. For the other rows only text changed, and the linked fixes have their own.
