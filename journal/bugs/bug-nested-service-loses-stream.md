# The retry of a Loki push lost a stream across the raise from 0.1.0

**Found by** an independent tester (a model) of the clients, as a duplicate. A developer (a model) then showed the loss with the binary of 0.1.0.

**How it showed.** A keyed push had the streams `{"app":"a"}` and `{"app":{"name":"b"}}`, and got 503 from 0.1.0 while the shard of `unknown_service` was down. After the upgrade its
retry was acknowledged, and the second stream was never stored. A push of only that stream was stored twice instead.

**Cause.** Version 2 takes the service from `app_name`, and version 1 does not, but both used one key. The second stream moved into the piece of the first, which its shard took for a duplicate.

**Fix.** A push in which a member of an object selects a stream's service has a key of its own. The gateway looks up the former key for the rows of `1eb9553` and, for an hour, for those of
version 1. It does so only if a piece under that key is unambiguous, as for [JSON sent as text](bug-content-type-shares-key.md).

**Still open.** If the two forms share a group and one has a second, the retry is stored again: a piece in that group may be of either form, and a shard keeps only its key.
A gateway of `1eb9553` still loses the stream.

**Cost.** Those pushes are now stored twice if their retry crosses the upgrade from `1eb9553`, as is any such push whose retry goes from a new node to one of that release. Both were stored once before.
Such a push under a key is decoded three times and waits for a lookup. For an hour after a gateway's first insert, it may need the shard of its service at version 1.

**Regressions.** An independent tester (a model) of this fix showed both costs on real processes, in clusters that never ran 0.1.0. Retries across the upgrade from `1eb9553` stored 38 lines instead of 20.
In a new cluster, 8 to 13 of 20 pushes got 503 while a shard of `unknown_service` was down. The fix stays, because the old bug lost acknowledged lines.
Both need a record that no attempt at version 1 can exist, and the cluster map has none. Without it, completing the form of `1eb9553` brings the loss back, and omitting the lookup of version 1 stores those retries twice.
Adding that record changes the map's format, and was not tried.

**Test.** `BatchKey.CoversTheServiceOfALokiLabelThatIsAnObject`. These are expected to fail:

| Test | Case |
|---|---|
| `BatchKey.OfAPushIsNewIfANestedServiceJoinsAnotherPiece` | The duplicates, after an attempt at either release |
| `BatchKey.OfAPushAtAnEarlierReleaseIsNewIfANestedServiceJoinsAnotherPiece` | The loss at a gateway of `1eb9553`, modelled by that release's key |
| `Gateway.PushWithANestedServiceNeedsOnlyTheShardOfThatService` | The lookup at an unrelated shard |
