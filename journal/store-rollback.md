# Fresh reads when the store may have been rolled back

## Problem

A replica that reaches neither peer proves freshness by reading the store's head. If the store was rolled back to that
replica's own position, the head looks right and the read silently misses acknowledged lines. The simulator produced this
151 times, in 57 of 100,000 seeds. It breaks P7.

## Options

| Option | Closes it | Cost |
|---|---|---|
| Exempt it and document it | No | A known wrong answer. This is what we did first. |
| Never read the store for freshness | Yes | A shard with one surviving replica fails every default query, and so does every cross-service query. |
| Compare etcd's raft term with the last one seen | Not quite | `etcdctl snapshot restore` resets the term, so a cluster that never had an election can come back with the same one. |
| Term, revision and unbroken polling together | Yes | A lone survivor refuses if the store had an election or an outage, or it restarted itself, since it last reached both peers. |

We chose the last, and later replaced it with a lease; see [second-history.md](second-history.md). `StoreContinuity` started a new generation when a poll shows another term or a lower revision, or comes
more than 3 s after the one before. In each new generation a replica compares the store with both peers' logs. It trusts
the store alone only within a generation that passed.

Two details came from trying to break it on paper:

- **One peer is not enough for the comparison.** A knows X, the store is rolled back, C compares with B, and only then A
  confirms X on B. So both peers are asked.
- **A reply in flight counts.** A's append succeeds before the rollback, and its reply arrives after C has asked A. So a
  peer says whether it awaits the store, and the comparison is repeated if so.

Saving the verified term on disk would let a restarted lone survivor answer. It was rejected, because across a restart
only the term is left as evidence.

## Result

The checker's exemption is gone, and 20,000 seeds passed on the first run; the old rate predicted about 11 failures. The
simulated store changes its term at a rollback, so the revision and gap rules are covered by unit tests only.

## Restoring from one log

`restore-log` first accepted one log if both other replicas answered that they were empty, since nothing more could be
found. But two unmounted disks look the same, and the restore would then undo their last entries. It now needs
`--allow-data-loss`. Requiring two logs among the current replicas failed 1 of 6,000 seeds, in which the store and one machine
were lost while an incoming replica had no log yet. So a retiring replica's log counts if every current replica answers.
