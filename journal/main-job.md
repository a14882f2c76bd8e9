# The main job on separate machines, with the incident mix

[docs/scale.md](../docs/scale.md) has the method and the current figures. All runs are at 2M lines/s with TLS, one run each.

## The way there

| Commit | Machines | Data | Cores without; with 500 queries/s | Result |
|---|---|---|---|---|
| `e59805b` | 30, of which 15 took clients | 2 min | 13.1; over 78 | Inserts fell to zero. See [idle-cores.md](idle-cores.md). |
| `6c3b6ee` | The same | 3 min | 12.5; 34 | 989 queries timed out, and inserts took up to 13 s. The link window took CPU delay for a queue. |
| `be542c3` | 60, and 12 gateways | 3 min | 12.9; 28.8 | No failure. Newest-N p99 86 ms; every other kind under 0.8 s. |
| `5a25a2a` | 90, and 12 gateways | 1 h | 12.8; 41.5 | The table in the manual |

The simulation and one host had found none of the first two failures. Five minutes on real machines found both, so run that early.

## Misses of the hour

- **Cold queries.** A query's first run scans its hour, and the busiest service has 650M lines in six shards. The first minute took 89 cores
  and still failed 2,700 queries, mostly of those shards. With one replica serving a shard, each has three cores; at about 25 ns a line, one
  percentile needs about 1 s of all 18 (estimated), and there are five such kinds. Only summaries that merges write, or spreading a cold scan over all three
  replicas, would remove that. Neither was tried. Most of that CPU turned out to be [single reads from the disk](cold-reads.md).
- **Those cold queries still harmed inserts**, which took up to 10.7 s about a minute after the first query, although their rate held. We did not trace that.
- **Scans of all services**, median 2 s. A shard-hour takes about 0.7 s of one core, the busiest shards hold twice the average, and the scan runs at the
  lowest priority. It starts every 5 s.
- **Newest-N, p99 63 to 87 ms with a median of 22 ms.** The floor is three round trips, about 6 ms. A query waits for the slowest of six shards, each of
  which waits for a peer, on machines that lose CPU to other tenants. The split of the remainder was not measured.
- **Acknowledgements of up to 16 s without a fault of ours.** One gateway's machine lost 1.0 to 1.5 of its 3 cores for most of minutes 18 to 48. The gateway also
  took its own delay for that of healthy writers, and moved their pieces; `4ce73b9` stops that, and has not run on separate machines. We did not confirm
  that every long request passed through that gateway.

## Efficiency against 0.1.0: 1.9 times, for a target of 3

At 100 queries a second, 0.1.0 takes 31 cores and we take 16, of which 12.3 are ingest. So free queries would give 2.5 times, and 3 needs cheaper ingest,
which did not fall. Its profile at `e59805b`: event loops 61% (system calls 22%, decoding 9%), small merges 20%, seals 12%. Per byte, one host with six nodes is about 1.6 times as
efficient, on other lines; system calls, wake-ups and first touches of memory probably explain that. The ratio would be higher at a higher query
rate, but 0.1.0 already timed out on the busiest service's `| json` queries at 100.

The comparison used the layout of 30 machines, because 0.1.0 has no gateway-only nodes. The old build's audit did not finish within the minute between runs.

## Groups of 2

With `--shards-per-group 2` and widening (`11d8412`, 30 machines, 110 s), ingest took 11.7 cores against 12.3, and 500 queries a second brought that to 21.7
against 28.4. That is a far larger gain than the 4 to 6% [on one host](service-spread.md), because a shard request costs more here. The default stayed at 6, since
groups of 2 miss the burst's limit in the simulation. Repeat the burst with them on real machines before deciding.

## 20M lines/s

See [peak-load.md](peak-load.md).
