# Five of 100,000 seeds of the widened simulator failed

Seeds 1 to 100,000 ran on `f7c35b9`. No seed lost, duplicated or misreported a line. In five, a shard did not become active within 60 s after
the faults had ended. Each was a bug of the product. A seed replays only on its commit, so each has a scripted test.

| Seed | Bug |
|--:|---|
| 17594 | [A torn append counted as damage](bugs/bug-torn-append-taken-for-damage.md) |
| 29900 | [A restore from a replaced node](bugs/bug-restore-from-replaced-node.md) |
| 41444, 51444, 95600 | [Faults during a shard's first start](bugs/bug-interrupted-first-start.md) |

Each change of the protocol gives the seeds other histories. The run after those fixes, on the code of `f7386dc`, found two more:

| Seed | Bug |
|--:|---|
| 29284 | [A damaged merge result](bugs/bug-damaged-merge-result.md) |
| 79476 | [The fence of a failed restore](bugs/bug-fence-keeps-replaced-replica.md) |

A third run of seeds 1 to 100,000, shortly before `11decaf`, found one more: seed 7484, [a small insert buffer](bugs/bug-small-insert-buffer-stays-full.md).
With that fix on top of `a0ee1cf`, all 100,000 seeds passed. None of these fixes changed the simulated operator or a check.
