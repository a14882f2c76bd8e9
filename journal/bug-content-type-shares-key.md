# A retry with another content type lost events

Found by an independent tester (a model) of the clients. A keyed array was sent as `text/plain` and then as JSON. The second request got 200, and
stored 50 of its 100 events.

**Cause.** Both types had one key, although only JSON reads arrays and indented objects. The shard of the text row took its events for a duplicate.

**Fix.** At format version 2, a text that is an array of objects, or has the line `{`, gets a key of its own. The former key is not looked up, because
it is also that of a JSON attempt, whose partial result would then hide the text.

**Cost.** Such a text is stored twice if its retry crosses the upgrade, so `BatchKey.OfJsonSentAsTextIsRecognizedAfterAnUpgrade` is expected to fail.

**Test.** `BatchKey.DependsOnTheContentTypeOnlyIfTheRowsDo`.

**Regression.** A second tester showed that any block in braces changed the key. Only one that parses as an object does now (the same test).
