# What each wall clock decides

Wall clocks usually share one source, so "two machines agree" is no proof: one bad answer of a time server expired every line
([bug](bugs/bug-wall-clocks-expire-lines.md)). This file records the replacement, and an audit of every use of the wall clock in `src`.
The audit is from reading the code, except where it names a test. It searched for `get_unix_time_ns`, `system_clock`, `absl::Now`,
`get_time_bounds`, file times, and the fields that store their results.

## Measured ages

Each replica samples its log's position and last block with its monotonic clock (`BlockAges`). A sample is a lower bound of an age. An
expiry needs the old rule **and** that bound, so a fault in either kind of clock only delays it.

| Question | Choice | Rejected |
|---|---|---|
| How to notice a wrong clock? | Do not; demand elapsed time. | A detector of jumps cannot see a clock that is wrong at boot. Suspending the expiry needs an operator after each outage. |
| Do ages suffice alone? | No, except for a part whose insert time is in the future. | One map would be less code, but one machine's monotonic clock would then delete lines. |
| How do they survive a restart? | In the local log's header, which is rewritten at least every ten minutes. | A file of its own would have to be tied to the log's hash chain. |
| And a rebuild, or one replica's downtime? | Replicas merge each other's samples at their start and at least every ten minutes, if the peer's head lies on their chain. | In a checkpoint alone, the downtimes of each replica add up, although the shard never stopped. |
| And the restore of a backup? | The backup holds the samples. The restore adds the backup's age by wall clocks, and shows the operator what that expires. | Estimating them from the insert times dropped young lines that slow clocks had stamped. Seed 419 found that. |
| A log or a backup of 0.4.0, which has no ages? | Once from the insert times, counted up to the shard's last insert, or up to the restore's check for expired lines, which tells the operator what will expire. | Counting up to the present would expire everything if the upgrade or restore ran under fast clocks. |
| A returning block, whose holder measured nothing? | The kept log has timed the restore that abandoned the block. | "The last common block has expired" proves nothing on an idle shard. |

Samples are thinned to a 64th of their age. Thirty days of one block a second take under 2,000 samples of 24 bytes (`BlockAges` tests). An
insert costs one `push_back` for each block. A monotonic clock that a time daemon slews runs fast by that slew, which bounds how early a
line can expire if two wall clocks are fast too.

## Audit

| Use | If that clock is wrong |
|---|---|
| Expiry of parts and of tenants' rows (`find_parts_past`) | Nothing expires early (`WrongClocks`). Slow clocks delay it by their error, unless they are before the part's insert time. |
| Discarding a returning block (`BranchRecovery::has_expired`) | Also needs a measured age. Otherwise the block is appended, and its retention starts again. |
| Skipping an abandoned part whose block numbers the kept log has dropped | The drop needed a measured age. |
| Deletions that a returning block lacks | [No clock any more](bugs/bug-slow-clock-revives-deleted-lines.md). |
| Preview of `set-retention` | [Never too low](bugs/bug-slow-clock-understates-preview.md). Too high if two clocks are fast, or one while a replica is down. |
| Insert time of a part (`Quorum::select_clock_offset`) | The later of two clocks. It feeds the rows below. |
| Deduplication window (`Deduplicator`, `KeyRenewer`, merges, stubs, expired keys) | A key is forgotten only after a measured age. Two wrong clocks still matter to a retry that is older than the window, and to a merge of over 3,600 blocks; see [the bug](bugs/bug-wrong-clocks-expire-batch-keys.md). |
| Age for tiering (`UploadPolicy`) | A measured age [suffices too](bugs/bug-fast-clock-keeps-parts-off-tier.md). Two fast clocks upload early, which loses nothing. |
| Merge spans and the idle merge (`merge_policy.cpp`) | Parts are merged earlier or later. A merged part expires with its newest block. |
| `cluster init --restore-from`: the check for expired lines | A fast clock makes it ask for `--restore-retention`. A slow one lets it pass, and the restored ages are as low, so only lines that had passed the retention at the shard's last insert expire at once. |
| The same: which parts go to the tier | More or fewer parts start on disk. |
| The same: the first position | Two restores of one backup may overlap in positions, so a reader's `min_positions` of the first may be accepted by the second. |
| Backup's start time | Shown, and part of a manifest's name. Backups are ordered by number. |
| A deletion's `creation_time_ns` | Orders the listing, and selects what a full listing omits. |
| Loki's deletion refuses an `end` in the future | A slow clock refuses. With a fast one, a delayed request covers later lines up to the `end` that it names. |
| `EpochStart::unix_time_ms` | Orders nothing. It ends the estimated ages of a restored log. |
| Precondition of a command on a node (`may_have_lost_commands`) | It excuses a new store incarnation within 4 s. A clock that is set back by just the elapsed time hides a rollback, and a late drain or replacement then moves replicas, which loses nothing. Any other error gives 409. |
| Raft term at a cold start (`skip_used_terms`) | A random increment keeps the terms apart. |
| Arrival time of a line without a timestamp | The line has a wrong timestamp. The retention ignores timestamps. |
| "Now" in queries, templates and the command line | The default range is shifted. |
| Rules (`RulePeers::get_cluster_time_ns`) | The median of the nodes. If most are wrong, rules evaluate another range, and alerts may fire or resolve wrongly. |
| Tail records | A record expires early or late; early, a reconnected tail repeats lines. |
| `wintrail insert`: the age of an earlier run's attempt, and of its claims | A client clock that is set back understates a retry's age, so a batch whose key has expired may be stored again. A jump ahead makes the cluster refuse the retry, or removes a claim early. |
| Phases of seals, flushes, polls and frames | Only batching and latency change. |
| Certificates, signatures for object storage, renewal of credentials | Connections or requests are refused, with an error. |
| `Date` header, log and audit records | Show a wrong time. |
