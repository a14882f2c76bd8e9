# A retry with another content type lost events

Found by an independent tester (a model) of the clients. A keyed array was sent as `text/plain` and then as JSON. The second request got 200, and
stored 50 of its 100 events.

**Cause.** Both types had one key, although only JSON reads arrays and indented objects. The shard of the text row took its events for a duplicate.

**Fix.** At format version 2, a text that is an array of objects, or has the line `{`, gets a key of its own.

**Second fix.** Such a text was then stored twice if its retry crossed the upgrade. Its former key is also that of a JSON attempt, whose partial result must not hide the text.
So the gateway decodes the body in both ways, and looks up the former key only if a piece under it is unambiguous (`is_safe_to_complete`): no piece of the JSON has the key of a
piece of the text, or each form is one piece. With the binaries of 0.1.0 and `1eb9553` and two groups, three such bodies were stored twice before and once after.

**Still open.** If the forms share a group and one has a second, now or before a routing change, a piece there is all of the text's rows or some of the JSON's events. A shard keeps only its key, so
the retry is stored again. `BatchKey.OfJsonSentAsTextIsRecognizedIfItsEventsSpanGroups` is expected to fail. A node of an earlier release does not know the new key.

**Regression of the second fix.** An independent tester (a model) of it sent a text with `NaN`, an indented object and lines of two groups. Its retry across the raise from 0.1.0 stored 70 lines instead of 50,
because the lookup for `NaN` now needs an unambiguous piece too. The unconditional lookup could take a piece of a JSON attempt for the text's, and lose the rows that differ, so it was not restored.
`BatchKey.OfTextWithNanIsRecognizedIfItHasAnIndentedObjectAndSpansGroups` is expected to fail.

**Cost.** Such a text under a key is decoded three times and waits for one lookup, which may need a second shard of its group.

**Test.** `BatchKey.DependsOnTheContentTypeOnlyIfTheRowsDo`, `OfJsonSentAsTextIsRecognizedAfterAnUpgrade`, and `test_retry_as_text_completes_an_array_with_one_piece`.

**Regression.** A second tester showed that any block in braces changed the key. Only one that parses as an object does now (the first test).
