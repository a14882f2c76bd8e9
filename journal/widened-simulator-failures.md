# Five of 100,000 seeds of the widened simulator failed

Seeds 1 to 100,000 ran on `f7c35b9`. No seed lost, duplicated or misreported a line. In five, a shard did not become active within 60 s after
the faults had ended. Each was a bug of the product. A seed replays only on its commit, so each has a scripted test.

| Seed | Bug |
|--:|---|
| 17594 | [A torn append counted as damage](bug-torn-append-taken-for-damage.md) |
| 29900 | [A restore from a replaced node](bug-restore-from-replaced-node.md) |
| 41444, 51444, 95600 | [Faults during a shard's first start](bug-interrupted-first-start.md) |

Each change of the protocol gives the seeds other histories. The run after those fixes, on the code of `f7386dc`, found two more:

| Seed | Bug |
|--:|---|
| 29284 | [A damaged merge result](bug-damaged-merge-result.md) |
| 79476 | [The fence of a failed restore](bug-fence-keeps-replaced-replica.md) |

A third run of seeds 1 to 100,000, shortly before `11decaf`, passed 99,999. Seed 7484 also fails on that commit, and stays open. Its replicas converge, but
its clients need slightly more than 60 s to resend what 40 s of refusals had left. The seed's insert buffer has 16 kB, and admits about four pieces a second.
Batches for two shards waste much of that, because a node admits each shard's piece separately. The seed passes with a limit of 70 s, which was not adopted.
Two changes were rejected without a trial. Admitting a message only whole would let one full shard refuse other services' batches. Sealing early after a
refusal would add parts in every overload.
