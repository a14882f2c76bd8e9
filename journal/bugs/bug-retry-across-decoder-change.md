# A retry across an upgrade was stored twice, or lost events

Found by two independent testers (models), of upgrades and of the clients. A keyed batch with one `NaN` was stored twice when the
format version rose between its attempts. The retry of an array with one bad byte, at a node that was not upgraded yet, got 200
and stored 56 of its 100 events.

## Cause

Shards deduplicate their own pieces, so a body that two releases divide into other rows needs two keys. `NaN` had a second key,
under which nothing recognised the first attempt. The repairs of [bug-array-stored-as-one-row.md](bug-array-stored-as-one-row.md)
had none. An index with `%2F` in the path of `_bulk` had changed its key too.

## Fix

Repairs have their own key. They and the whole index wait for format version 2. A gateway also decodes such a batch as each earlier release does, and
asks the shards for those keys. If one has a piece, it completes that attempt in the earlier form.

A retry can still be stored twice, but not lost, in the races of the table below, or if it goes from a new node to one of the previous release at format version 2,
or to one of that release that has not yet seen the raise. The old node cannot be taught the new key.

A gateway of this release that has consented to the raise reads the store before each insert, until it sees version 2. So, unless it restarts, it cannot decode a retry at version 1
after another gateway has stored it at version 2. If that read fails, the insert gets 503.

A later tester found that a block of text in braces with an invalid byte also got the key of a repair, although its rows do not change. It keeps its former key now
(`BatchKey.IsThatOfEarlierReleasesForATextBlockWithInvalidUtf8`).

## What remains

| Case | Why |
|---|---|
| A retry from a new node to an old one | Repairs would have to wait until no old node is left. That stores events as text for the whole upgrade, and for as long as any node is down. |
| A first attempt that the network delays until after the raise and the retry | An independent tester (a model) of the upgrade got 56 lines instead of 40. The raise logs no fence, so a miss under the former key is not final. Writers would have to refuse late pieces of version 1, which changes the protocol, and was not tried. |
| A gateway that restarts between its consent and the raise | The same tester got 420 to 539 lines instead of 400, with two stalled links. The consent is only in memory, so the new process relies on its poll for up to a second. It could read the consent from its identity file. That was not tried: a restart would then no longer end the refusals under [Cost](#cost) while a raise is stuck. |
| An index with `%2F` | `1eb9553` stores equal rows under one key for `a` and `a%2Fb`. With its binary, the second request was taken for a retry of the first, and under another key it stored the same service and `_index`. Nothing tells which it was, and the lookup [did drop a distinct request](bug-bulk-index-with-slash-dropped.md). No fix is possible. |
| Some Loki pushes with a label that is an object, and some JSON sent as text | Earlier releases store two forms under one key. See [the first](bug-nested-service-loses-stream.md) and [the second](bug-content-type-shares-key.md). |
| The lookup needs the shard of the text rows, even in a new cluster (`test_irregular_array_needs_only_the_shards_of_its_events`) | No record says when an old node last ran, and skipping the lookup would store retries twice. Such a record in the cluster map was not tried. |

## Failed attempt: an empty piece under the former key

An old node cannot look up the new key, but its shard can already hold the old one. So a prototype stored the repaired events, and then a piece without rows under each former key.
It ran on one node of a cluster of `1eb9553` with two groups, and the retry went to an old node.

| First attempt | Result |
|---|---|
| Acknowledged | The retry was deduplicated. |
| 503, with one of two shards down | The retry stored the array as text beside the event that the other shard had stored, as without the prototype. |

Storing the empty piece first would lose the second event instead. Even when it is stored last, it vouches for rows in other shards, so after a give-up of one of those, a retry would be
acknowledged without storing them again (argued, not run). That trades a duplicate for a loss, and costs each such batch a second commit.

## Cost

Such a batch is decoded twice, waits for one lookup, and needs the shard of its text rows to be available. For `NaN`, that lasts
for an hour after the raise or the gateway's first insert.

From a gateway's consent to the raise, each of its inserts waits for a read of the store. That usually lasts one round of the negotiation, but has no limit if the raise is stuck after the consent.
With a stuck raise and a slow link to the store, an independent tester (a model) saw one gateway refuse 146 of 200 inserts, against 34 without the read. The read stays: such a refusal stores nothing, and
the client can retry at another gateway, whereas a duplicate is permanent.

## Test

`BatchKey.DiffersFromThatOfEachFormerDecoding`, and `test_retry_completes_the_attempt_of_an_earlier_release` in
`tests/cluster/test_insert_inputs.py`.
The two tests after it are expected to fail.
`GatewayBehindTheRaise` has one test of gateways whose maps differ, and two that are expected to fail: for an old gateway, and for a delayed attempt.
So is `SettingsNegotiatorTest.NodeThatRestartsBetweenItsConsentAndTheRaiseNeverConfirmsTheOldVersion`.
