# Transfers of the log were bounded by count, not by bytes

**Found by** two independent testers (models), of retries and of the system's limits.

**How it showed.** With 500 tenants on one shard, every `restore-log` failed with `etcdserver: request is too large`. With entries of 39 KB on 30 shards, a node that returned over
a 2 Gbit/s link never caught up. Its repeated reads filled the link, and the other nodes failed inserts.

**Cause.** Usage made entries up to a thousand times larger, but the bounds stayed: 100 entries in the restore's transaction, 512 in a read from the store, 1,024 in a peer's reply, and all retained ones
in a checkpoint. Up to 64 reads shared one request to the store, because only the request's size was counted. Each transfer had one fixed timeout, after which nothing was kept.

**Fix.** Each transfer is bounded by bytes and keeps its progress; `docs/internals/log-size.md` has the table. The retained log is bounded by bytes too, so the store, checkpoints and memory no longer depend on what entries hold.

- etcd cannot limit a read by bytes. A read now starts with four keys, and sizes each further page by the entries that it has seen. A trimmed replica thus reads 4 entries instead of 512 to learn that.
- The 100 restored entries used to fit one read, on which a replica relies when it enters the new epoch. That read alone now ignores the byte bound, page by page.
- A request between replicas used to end at the sender's head. One that is cut now carries the later routing entries, as a cut reply did, because `may_take_peer_entries` must see them.
- A paged reply needs no negotiation. The first page starts with the struct's length, so the whole reply of release 0.4.0 is simply a complete first page.

**Options.** A larger `--max-request-bytes` or longer timeouts only move the limit, and an external etcd has its own. Several transactions for one restore would give up its atomicity.

**Cost.** A replica that is more than 4 entries behind needs two to four reads from the store instead of one. A checkpoint takes a round trip for each 256 KiB. With entries above 2 KiB, a replica needs a checkpoint after a shorter absence.

**Tests.** `tests/unit/coordination/log_store_test.cpp` and `tests/simulation/many_tenants_test.cpp`. Half of the simulator's seeds use bounds of 100 to 16,000 bytes.
Two planted bugs survived 3,800 seeds, and were not kept: ending the first slice of an epoch early, and cutting the restored log after the kept head. Only the unit tests check those two rules.
