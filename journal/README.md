# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry describes the code and the figures of its time.
The [manual](../README.md#documentation) describes the present.

[`bugs/`](bugs) has a file for each bug, named after its symptom. The bugs that are still open are in [known-issues.md](../docs/known-issues.md).

## Replication and recovery

- [Where the replica departs from the first design](replication-protocol.md)
- [The commit window that outlasted its cause](commit-window.md)
- [The writer and its standby](standby-writer.md)
- [Fetching a merge result, or reproducing it](merge-replication.md)
- [Fresh reads when the store may have been rolled back](store-rollback.md)
- [Only a successful poll and a supervised store are evidence](map-lease-and-external-store.md)
- [Preventing a second history](second-history.md)
- [Ordering histories by ancestry](ordering-histories-by-ancestry.md)
- [Two last blocks that share a batch key](shared-batch-keys.md)
- [Inserting quarantined lines](recover-quarantine.md)
- [What each use of a wall clock does if it is wrong](wall-clocks.md)

## Placement and repair

- [Copysets](copysets.md)
- [Who decides that a machine is gone](self-repair.md)
- [Temporary replicas](temporary-replicas.md)
- [Reporting health](health.md)
- [Starting and stopping a node](node-lifecycle.md)

## The coordination store, settings and upgrades

- [Resending to etcd without a retry storm](etcd-client.md)
- [etcd's CPU](etcd-cpu.md)
- [Coordinators with empty, old and damaged disks](coordinator-disks.md)
- [Settings that belong to the cluster](cluster-settings.md)
- [A release runs beside its predecessor only, and emulates nothing](older-releases.md)
- [Format version 5](format-version-5.md)

## Routing

- [Shard group size](shard-group-size.md)
- [A service's spread follows its traffic](service-spread.md)
- [Adding shards without stopping](adding-shards.md)
- [One routing label for each API](routing-label.md)

## Retries and deduplication

- [When a body is its own idempotency key](batch-keys.md)
- [One key for each row](one-key-for-each-row.md)
- [Retries that outlast the deduplication window](renewed-keys.md)
- [Older batch keys in files](key-files.md)
- [Exactly-once setups for third-party shippers](shipper-setups.md)

## Reading input

- [Parsing JSON lines at the gateway](json-parsing.md)
- [One framer for `insert` and the node](record-framer.md)
- [Telling binary bodies from text](binary-bodies.md)
- [Stream labels and detected levels at ingest](stream-labels-at-ingest.md)
- [The level and the service of a container's line](service-of-generic-containers.md)

## The insert path

- [Where ingest CPU goes](ingest-roofline.md)
- [Ingest cost against release 0.1.0](ingest-cost.md)
- [The cost of an `incident` line](cost-of-an-incident-line.md)
- [The cost of a piece](piece-cost.md)
- [One row batch for each shard and flush](shard-batches.md)
- [One message for each node and flush](node-messages.md)
- [When a writer seals](early-seals.md)
- [Seals and merges against release 0.1.0](seal-and-merge-cost.md)

## Parts and merges

- [Encoding rows in a part](part-encoding.md)
- [Bringing version 2 back to the size of version 1](part-size.md)
- [Encoding fields and stack traces](field-encoding.md)
- [JSON and logfmt messages](structured-messages.md)
- [Column tables](column-tables.md)
- [Outlying timestamps](time-segments.md)
- [Binding a part's sections to its log entry](section-salt.md)
- [Writing part files](file-writes.md)
- [Merge fan-in](merge-policy.md)
- [Merges and rebuilds that keep up with inserts](merge-throughput.md)
- [A shard with 30 days of parts](thirty-days.md)

## Tiering, backup and deletion

- [Tiered storage](tiered-storage.md)
- [Backup and restore](backup.md)
- [Backups commit by exclusive creation](backup-exclusive-commit.md)
- [Deleting lines](deletion.md)

## Tenants

- [Tenants and stream labels in the stored format](tenants-and-streams.md)
- [A retention for each tenant](tenant-retention.md)
- [Usage of tenants](tenant-usage.md)
- [Ingest quotas](ingest-quotas.md)

## LogQL, patterns, alerts and the web UI

- [LogQL: labels and two dialects](logql-dialects.md)
- [Loki's answers for ranges, labels and events](loki-answers.md)
- [Patterns, and what has changed](patterns.md)
- [Alerts that survive a machine's failure](alerts.md)
- [The web UI](web-ui.md)
- [Which lines the search page shows](search-page-ranges.md)

## Queries on a shard

- [Executing a query on a shard](query-execution.md)
- [Field queries on columns](query-columns.md)
- [The last gap to ClickHouse on fields](field-queries.md)
- [Stages and regular expressions on templates](template-matching.md)
- [Returning a few rows of a granule](reading-rows.md)
- [Scanning files that are not in the page cache](cold-reads.md)
- [The storage nodes' CPU for the steady mix](steady-mix.md)
- [A query of thousands of shards](node-queries.md)

## Indexes and caches

- [The id index](id-index.md)
- [Looking up an absent id in a full hour](id-lookups.md)
- [Audit of the caches](cache-audit.md)
- [Ids that are typed as plain substrings](id-substrings.md)
- [Searching for digits](digit-search.md)
- [Answering new queries from stored counts](stored-rollups.md)
- [Counts of all services that nobody has run before](part-summaries.md)
- [Aggregations of one service on a full hour](one-service-aggregations.md)
- [Word searches on a full hour](word-searches.md)
- [Continuing a query from its last result](query-result-cache.md)
- [Searching a busy service for a new word](query-template-cache.md) (superseded)

## Queries across shards

- [Merging pages from shards](query-paging.md)
- [Aggregation at scale](aggregation-at-scale.md)
- [Hedging without doubling expensive queries](query-hedging.md)
- [The tail of cheap queries](query-latency.md)

## Overload and slow machines

- [Byte credits](byte-credits.md)
- [Telling a full link from a late one](full-links.md)
- [A flood of queries at the gateway](query-credits.md)
- [One scheduler for a node's CPU](cpu-scheduler.md)
- [One health score](machine-health.md)
- [Slow disks beside a stopped peer](slow-disks.md)
- [Admission and failover at the gateway](gateway-admission.md)
- [What each overload mechanism earns](overload-ablation.md)
- [What became of the 24 mechanisms](surviving-mechanisms.md)
- [Overload](overload.md) (superseded)
- [Transfer grants](transfer-grants.md) (superseded)
- [Keeping cheap queries ahead of expensive ones](query-scheduling.md) (superseded)
- [Query floods](query-overload.md) (superseded)
- [Queries on a saturated machine](idle-cores.md) (superseded)

## Network and runtime

- [The event loop: epoll, and transfers on workers](event-loop.md)
- [The event loop and the peer transport](transport.md)
- [Encoding peer messages](message-encoding.md)
- [Waking fewer threads](wake-ups.md)
- [The messages and wake-ups of a node with one replica](node-wake-ups.md)
- [The phases of the seals](seal-phases.md)
- [Sharing freshness probes between requests](request-pairing.md)
- [TLS handshakes and the event loop](tls-handshakes.md)
- [The cost of TLS records](tls-records.md)
- [Traffic between sites](traffic-between-sites.md)
- [A faster codec for rows](row-compression.md)
- [Allocator settings](allocator.md)
- [Profile-guided optimization](profile-guided-optimization.md)

## Measurements of the whole system

- [The first figures](baseline.md)
- [The main job on separate machines, with the incident mix](main-job.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [20 million lines a second, with queries](peak-load.md)
- [What broke with hundreds of nodes](large-clusters.md)
- [Runs on separate machines, up to release 0.1.0](scale-of-release-0.1.0.md)
- [Runs on separate machines, before release 0.2.0](scale-of-release-0.2.0.md)
- [What the correctness fixes cost in speed](cost-of-fixes.md)

## Test methods

- [The seeded simulator, and what it found](simulator.md)
- [Narrowing the exemptions of the simulator's checkers](checker-exemptions.md)
- [Sanitizers and fuzzers before release 0.4.0](sanitizers-and-fuzzers.md)
- [Sanitizers and fuzzers on the row codec, part format 4 and the query caches](sanitizers-on-the-row-codec-and-caches.md)
- [Five of 100,000 seeds of the widened simulator failed](widened-simulator-failures.md)
- [The fault harness for real processes](fault-harness.md)
- [An hour of tiering, expiry and deletion under faults](soak.md)
- [One harness for the tests and tools](shared-harness.md)
- [Checking every answer at two million lines a second](benchmark-checker.md)
- [Tests that were replaced after 0.1.0](replaced-tests.md)

## Reviews

- [Reading the code against its specifications](specification-review.md)
- [An independent check of every promise](independent-check.md)
- [The second independent check](second-independent-check.md)
- [The third independent check](third-independent-check.md)
- [Fourth independent check: the tier, tenants, patterns and alerts](fourth-independent-check.md)
- [Fifth independent check: all features in one history](fifth-independent-check.md)
- [What became of the 121 bugs of `1eb9553`](state-of-bugs.md)
