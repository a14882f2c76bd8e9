# Each entry repeated the names of its tenants

**Found by** an independent tester (a model) of the system's limits.

**How it showed.** With 1,000 tenants of UUID names, each shard took 40 MB in the store and 140 to 190 MB of each replica's memory. About 210 such shards would have filled the store's quota. A block also counted only 1,024 tenants,
and added the rest to `other tenants`.

**Cause.** Each `CreatePart` entry had a map from names to totals, and 1,000 of them were kept, each both encoded and decoded.

**Fix.** The shard's state has an append-only table of tenants. An entry has a name once, and then an index, and its increments stay encoded in memory. `AddTenants` entries take the names that would make one entry too large, so a block
counts every tenant. The number of retained entries falls as their mean size exceeds 2 KiB, so the log's size has a bound that no number of tenants changes.

**Options.**

| Option | Verdict |
|---|---|
| Totals in the part files, and entries of constant size | Not built. Every merge, rewrite and stub would have to carry them, expiry would have to read each part and log its totals, and the totals would fall with a lost part. |
| The rank of the name in the state's map as the index | Not built. It needs no new state, but `restore-log` must decode old entries of another branch, and ranks change with each new tenant. |
| Indexes alone | Not enough: 5,000 tenants in every block still take 20 kB an entry, or 1.2 GB on 60 shards. |

**Cost.** Format version 5. An entry still takes 3 to 5 bytes for each tenant that has lines in its block. The writer looks each name of the table up once for each block.

**Result.** One run had three nodes and 60 shards on six cores of a shared host, with `--part-interval 250ms`. 5,000 tenants with UUID names sent 500 requests a second, of 30 services each, and no request failed. After each step, every
tenant's received figures matched its stored lines.

| Step | Time | The store's database |
|---|--:|--:|
| A node returns after 1,200 entries of each shard | 3 s until healthy | 49 MB |
| `restore-log` after the store's loss | 5.3 s | 6 MB |
| `restore-log --give-up` | 10.9 s | 6 MB |

The peak memory was 628 MiB for a node, and 238 MiB for etcd.

**Tests.** `tests/unit/shard_state/received_fold_test.cpp`, `ManyTenants.BlockWithThousandsOfNewTenantsCountsEach` and `ManyTenants.StoreKeepsABoundedNumberOfBytes`. The simulator decodes the indexes by itself, and finds the planted bug `share-new-tenant-index` in seed 14.
