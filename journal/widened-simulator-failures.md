# Five of 100,000 seeds of the widened simulator fail

Seeds 1 to 100,000 ran on `f7c35b9`. No seed lost, duplicated or misreported a line. In five, a shard did not become active within 60 s after
the faults had ended. None is fixed yet, and only their last states were read.

| Seed | Last state |
|--:|---|
| 17594 | Two logs count as empty, so `restore-log` asks for `--allow-data-loss`, which the simulated operator withholds. |
| 29900 | `restore-log` succeeds from a node that has left the replica set, and the three replicas stay `lost`. |
| 41444 | After a restore, all three logs are empty, and no status advises `restore-log`. |
| 51444, 95600 | An added shard cannot rule out a rollback, because two of its logs count as empty. Status advises `restore-log`, which the simulated operator does not run in that round. |
