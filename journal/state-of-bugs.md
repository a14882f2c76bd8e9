# What became of the 121 bugs of `1eb9553`

An independent reader (a model) compared each bug with its journal files and tests on `b2e6b8f`, without running them. It found 89 fixed, 30 partly fixed and 2 open, and these verdicts are model-labelled.
Bug 109 has been fixed since, and the rows of 1, 9, 31, 32, 43, 62 and 121 have their developers' later results.
"No fix possible" is the journal's argument. The numbers are those of the first list of bugs. Bugs that were found later have their own `bugs/bug-*.md`, and [known-issues.md](../docs/known-issues.md) lists all that are open.
[cost-of-fixes.md](cost-of-fixes.md) has the cost in speed, and the [changelog](../CHANGELOG.md) the changed behaviour.

## Not wholly fixed

| Bug | What remains | A fix for that |
|---|---|---|
| 1, [retirement-without-record](bugs/bug-retirement-without-record.md) | Replicas that retired under an earlier release can rule again, in fewer cases. | Tried; narrowed |
| 3, [late-deletion](bugs/bug-late-deletion.md) | A deletion without `scope` that a proxy holds back | No fix possible |
| 9, [wrong-clock-orders-give-ups](bugs/bug-wrong-clock-orders-give-ups.md) | A wrong clock misorders give-ups after a cold start or a restart. | Tried; narrowed |
| 12, [returning-branch-quarantined](bugs/bug-returning-branch-quarantined.md) | Some returning blocks are still quarantined. | Tried for moved services; the rest only argued |
| 22, [shippers-drop-batches](bugs/bug-shippers-drop-batches.md) | pino-loki, `omelasticsearch` behind a proxy, winston-loki's backlog and a full rsyslog queue lose lines. | Tried, or no fix possible |
| 25, [undetected-rollback](bugs/bug-undetected-rollback.md) | A fast restore of an external etcd, a process restored with its memory, and nodes of 0.1.0 | No fix possible |
| 26, [manual-advises-empty-disk](bugs/bug-manual-advises-empty-disk.md) | The text is corrected, and has no test. | Done |
| 28, [superseded-process](bugs/bug-superseded-process.md) | Two cut-off replicas that are both replaced answer stale. | Tried |
| 29, [restore-reuses-positions](bugs/bug-restore-reuses-positions.md) | Shards that `1eb9553` added after a restore reuse positions. | No fix possible |
| 31, [fence-without-routing-change](bugs/bug-fence-without-routing-change.md) | Some lost routing changes need `--allow-data-loss`. | Only argued |
| 32, [equal-raft-terms](bugs/bug-equal-raft-terms.md) | An external etcd can diverge within one term. | [Tried](bugs/bug-diverged-member-acknowledges.md) |
| 37, [loki-tail-reconnection](bugs/bug-loki-tail-reconnection.md) | A reconnecting Loki tail misses or repeats lines. | No fix possible |
| 40, [keyless-retries-at-paused-node](bugs/bug-keyless-retries-at-paused-node.md) | A keyless retry is stored twice after a crossing disconnect or a new token. | Tried |
| 41, [shippers-drop-batches](bugs/bug-shippers-drop-batches.md) | Small keyless batches, `omelasticsearch` and winston-loki store lines twice. | No fix possible for the first; a key for each line was rejected for its cost |
| 43, [retry-across-decoder-change](bugs/bug-retry-across-decoder-change.md) | Some retries across an upgrade are stored twice. | No fix possible at an old node; otherwise tried and narrowed |
| 44, [mixed-release-answers](bugs/bug-mixed-release-answers.md) | Replicas of `1eb9553` keep their index misses during an upgrade. | Tried |
| 46, [tied-samples](bugs/bug-tied-samples.md) | They also keep their order of ties. | Tried |
| 62, [tenant-ignored-before-raise](bugs/bug-tenant-ignored-before-raise.md) | Nodes of 0.1.0 ignore the tenant header. | No fix possible: it is the old binary's behaviour |
| 78, [batch-keys-in-one-reply](bugs/bug-batch-keys-in-one-reply.md) | The 16 s after a machine's loss are not traced. | Not tried |
| 81, [collapse-when-short-of-cpu](bugs/bug-collapse-when-short-of-cpu.md) | Goodput still collapses on a host that is far too small. | Tried; not for `upgrade` |
| 82, [query-flood-closes-inserts](bugs/bug-query-flood-closes-inserts.md) | A flood of queries closes connections and fails others' queries. | Tried for the first |
| 83, [slow-acknowledgements-under-overload](bugs/bug-slow-acknowledgements-under-overload.md) | Lossy or saturated links delay acknowledgements. The stalled store link was not reproduced. | Tried |
| 89, [rebuild-beside-obsolete-parts](bugs/bug-rebuild-beside-obsolete-parts.md) | A rebuild on a full disk stalls while a peer is down. | Only argued |
| 96, [bootstrap-with-node-down](bugs/bug-bootstrap-with-node-down.md) | With an external etcd, a late first start needs all three replicas. | Only argued |
| 98, [routing-history-outgrows-store](bugs/bug-routing-history-outgrows-store.md) | The routing history is capped, not pruned. | Not tried |
| 104, [slow-acknowledgements-under-overload](bugs/bug-slow-acknowledgements-under-overload.md) | All of it: a clone slows its source's queries. | Tried |
| 105, [collapse-when-short-of-cpu](bugs/bug-collapse-when-short-of-cpu.md) | `new-agents` misses its limit by 6% with two seeds of ten. | Not tried |
| 108, [fast-clock-delays-expiry](bugs/bug-fast-clock-delays-expiry.md) | Downtime or an absent node extends the retention. | Tried |
| 114, [deletion-refuses-cursor](bugs/bug-deletion-refuses-cursor.md) | Rare cursors are refused, and deleted lines return after two losses. | No fix possible for the second; otherwise not tried |
| 120, [memory-grows-with-lines](bugs/bug-memory-grows-with-lines.md) | All of it: memory grows with each part. | Not tried |
| 121, [manual-contradictions](bugs/bug-manual-contradictions.md) | A rollback can invalidate a tail's cursor, against Q3. | Only argued |

## Fixed

- 2: [damaged-cluster-map](bugs/bug-damaged-cluster-map.md)
- 4: [word-matches-part-of-word](bugs/bug-word-matches-part-of-word.md)
- 5: [concurrent-keep](bugs/bug-concurrent-keep.md)
- 6: [durations-taken-for-retry](bugs/bug-durations-taken-for-retry.md)
- 7: [document-id-taken-for-retry](bugs/bug-document-id-taken-for-retry.md)
- 8: [backup-across-routing-change](bugs/bug-backup-across-routing-change.md)
- 10: [two-empty-logs-during-move](bugs/bug-two-empty-logs-during-move.md)
- 11: [removed-node-not-recovered](bugs/bug-removed-node-not-recovered.md)
- 13: [binary-file-stored-as-text](bugs/bug-binary-file-stored-as-text.md)
- 14: [transfer-coding](bugs/bug-transfer-coding.md)
- 15: [interrupted-insert-skips-files](bugs/bug-interrupted-insert-skips-files.md)
- 16: [array-stored-as-one-row](bugs/bug-array-stored-as-one-row.md)
- 17: [text-rewritten-as-array](bugs/bug-text-rewritten-as-array.md)
- 18: [indented-object-split](bugs/bug-indented-object-split.md)
- 19: [otlp-json-nesting](bugs/bug-otlp-json-nesting.md)
- 20: [rsyslog-backlog-over-limit](bugs/bug-rsyslog-backlog-over-limit.md)
- 21: [rsyslog-restart-during-outage](bugs/bug-rsyslog-restart-during-outage.md)
- 23: [failed-up-deletes-foreign-files](bugs/bug-failed-up-deletes-foreign-files.md)
- 24: [invalid-etcd-setting-erases-disk](bugs/bug-invalid-etcd-setting-erases-disk.md)
- 27: [rewrite-moves-cursor](bugs/bug-rewrite-moves-cursor.md)
- 30: [stale-store-read](bugs/bug-stale-store-read.md)
- 33: [id-index-skips-derived-line](bugs/bug-id-index-skips-derived-line.md)
- 34: [word-missed-after-escape](bugs/bug-word-missed-after-escape.md)
- 35: [long-service-label](bugs/bug-long-service-label.md)
- 36: [tail-history-truncated](bugs/bug-tail-history-truncated.md)
- 38: [warnings-overflow-client-buffer](bugs/bug-warnings-overflow-client-buffer.md)
- 39: [resumed-insert-duplicates](bugs/bug-resumed-insert-duplicates.md)
- 42: [retry-while-every-copy-is-missing](bugs/bug-retry-while-every-copy-is-missing.md)
- 45: [ungrouped-distinct-count](bugs/bug-ungrouped-distinct-count.md)
- 47: [rate-counter-outside-window](bugs/bug-rate-counter-outside-window.md)
- 48: [grouping-differs-at-gateway](bugs/bug-grouping-differs-at-gateway.md)
- 49: [label-names-and-empty-range](bugs/bug-label-names-and-empty-range.md)
- 50: [from-json-rejects-valid-json](bugs/bug-from-json-rejects-valid-json.md)
- 51: [service-alias-field-omitted](bugs/bug-service-alias-field-omitted.md)
- 52: [text-file-out-of-order](bugs/bug-text-file-out-of-order.md)
- 53: [context-omits-lines](bugs/bug-context-omits-lines.md)
- 54: [count-ahead-of-clock](bugs/bug-count-ahead-of-clock.md)
- 55: [stage-differences](bugs/bug-stage-differences.md)
- 56: [expiry-during-read](bugs/bug-expiry-during-read.md)
- 57: [ui-mixed-tenants](bugs/bug-ui-mixed-tenants.md)
- 58: [misspelled-token-key](bugs/bug-misspelled-token-key.md)
- 59: [empty-tenant](bugs/bug-empty-tenant.md)
- 60: [revoked-token-tail](bugs/bug-revoked-token-tail.md)
- 61: [statistics-reveal-other-tenant](bugs/bug-statistics-reveal-other-tenant.md)
- 63: [tokenless-body](bugs/bug-tokenless-body.md)
- 64: [slow-query-redaction](bugs/bug-slow-query-redaction.md)
- 65: [cross-site-basic-authentication](bugs/bug-cross-site-basic-authentication.md)
- 66: [forked-cluster-map](bugs/bug-forked-cluster-map.md)
- 67: [many-aliases](bugs/bug-many-aliases.md)
- 68: [regexp-captures-exhaust-memory](bugs/bug-regexp-captures-exhaust-memory.md)
- 69: [template-outlives-timeout](bugs/bug-template-outlives-timeout.md)
- 70: [label-replace-exhausts-memory](bugs/bug-label-replace-exhausts-memory.md)
- 71: [otlp-scopes-exhaust-memory](bugs/bug-otlp-scopes-exhaust-memory.md)
- 72: [unread-bulk-responses](bugs/bug-unread-bulk-responses.md)
- 73: [detected-fields-memory](bugs/bug-detected-fields-memory.md)
- 74: [connections-exhaust-descriptors](bugs/bug-connections-exhaust-descriptors.md)
- 75: [query-on-event-loop](bugs/bug-query-on-event-loop.md)
- 76: [one-tenant-takes-all-tails](bugs/bug-one-tenant-takes-all-tails.md)
- 77: [tls-keys-never-updated](bugs/bug-tls-keys-never-updated.md)
- 79: [large-batches-fill-buffer](bugs/bug-large-batches-fill-buffer.md)
- 80: [slow-name-lookups](bugs/bug-slow-name-lookups.md)
- 84: [move-target-dies](bugs/bug-move-target-dies.md)
- 85: [dead-site-blocks-repair](bugs/bug-dead-site-blocks-repair.md)
- 86: [status-misses-outages](bugs/bug-status-misses-outages.md)
- 87: [expiry-on-full-disks](bugs/bug-expiry-on-full-disks.md)
- 88: [full-disk-keeps-moved-replica](bugs/bug-full-disk-keeps-moved-replica.md)
- 90: [down-shard-blocks-key-lookups](bugs/bug-down-shard-blocks-key-lookups.md)
- 91: [replacement-takes-last-replica](bugs/bug-replacement-takes-last-replica.md)
- 92: [stale-log-ends-move](bugs/bug-stale-log-ends-move.md)
- 93: [replaced-coordinator-evicts](bugs/bug-replaced-coordinator-evicts.md)
- 94: [reload-adopts-bad-certificate](bugs/bug-reload-adopts-bad-certificate.md)
- 95: [vanished-shard-directory](bugs/bug-vanished-shard-directory.md)
- 97: [forked-cluster-map](bugs/bug-forked-cluster-map.md)
- 99: [lost-part-fails-queries](bugs/bug-lost-part-fails-queries.md)
- 100: [line-blocks-tail](bugs/bug-line-blocks-tail.md)
- 101: [export-of-wide-lines](bugs/bug-export-of-wide-lines.md)
- 102: [export-behind-proxy](bugs/bug-export-behind-proxy.md)
- 103: [slow-link-times-out](bugs/bug-slow-link-times-out.md)
- 106: [restart-cancels-rebalance](bugs/bug-restart-cancels-rebalance.md)
- 107: [status-misses-outages](bugs/bug-status-misses-outages.md)
- 109: [backup-retries](bugs/bug-backup-retries.md), [cut-s3-response](bugs/bug-cut-s3-response.md)
- 110: [s3-dot-segment](bugs/bug-s3-dot-segment.md)
- 111: [s3-upload-checksum](bugs/bug-s3-upload-checksum.md)
- 112: [verify-backup-truncated](bugs/bug-verify-backup-truncated.md)
- 113: [deletion-names-no-node](bugs/bug-deletion-names-no-node.md)
- 115: [volume-by-labels](bugs/bug-volume-by-labels.md)
- 116: [document-id-with-slash](bugs/bug-document-id-with-slash.md)
- 117: [merge-exceeds-part-size](bugs/bug-merge-exceeds-part-size.md)
- 118: [cluster-commands](bugs/bug-cluster-commands.md)
- 119: [loki-positions-omitted](bugs/bug-loki-positions-omitted.md)

## The search did not run dry

The search of `273ea48` and of the fixes after it gave 40 reproduced bugs from testers, of which 39 are fixed, some with narrower remainders. Twelve of the 40 came from those fixes, and one fix was undone. The only loss of acknowledged lines
through an insert came from that undone fix.

The last search, of `a2c8b60` and of the fixes after it, gave 62 more, of which 34 are fixed, some with narrower remainders, and 28 open. Twenty-three came from those fixes. One fix was undone, and nine regressions are open, because each old bug was worse.
One of the fixes briefly [quarantined live lines without consent](bugs/bug-map-meets-abandoned-routing.md). Four older bugs lost or quarantined acknowledged data and are fixed: [a restore without a later insert](bugs/bug-unused-restore-hides-give-up.md), [a failed first `cluster up`](bugs/bug-failed-up-deletes-lines.md), [a cut S3 response under `--keep`](bugs/bug-cut-s3-response.md) and [a Loki push retried across the raise](bugs/bug-nested-service-loses-stream.md).

So more bugs are likely, most of all in replica moves, in the recovery of given-up machines, in retries across upgrades, and in selectors of a `service_name` field.

Three original cases give no verdict, because a fix changed their set-up: the two of rsyslog's `omelasticsearch`, and that of a superseded process. Tests of the project replace them.

## The cases at `a0ee8940`

Of the 125 scripts that show earlier bugs, 119 passed in one run. `retries_outlast_deduplication` passed on a later commit.

| Script | Result | With an adapted copy |
|---|---|---|
| `fluent_bit_whole_second_retry` | It sends no `Idempotency-Key`, and stores the batch twice. | Passes with the header that the manual now gives. |
| `abandoned_deletion_deletes_later_lines` | Its deletion has no `scope`, and is refused. | Passes with one. |
| `removed_given_up_machine_is_not_recovered` | Its give-up is refused for a missing part, probably because a temporary replica has joined meanwhile. | Passes without temporary replicas. |
| `collector_outage_loses_lines`, `loki_client_outage_loses_lines`, `newer_etcd_member_stops_store` | Not run: they need `otelcol`, `promtail` and a newer etcd. | |
