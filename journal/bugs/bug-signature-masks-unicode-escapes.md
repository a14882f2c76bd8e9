# Messages with Unicode escapes had one pattern of wildcards

Found by an independent tester (a model). Python's JSON encoder writes `\uXXXX` by default, and a new message of the same length was no change.

**Cause.** An escape is a word with digits, so it was a variable.

**Fix.** An escape is constant. The signature keeps it undecoded, because filters search the stored text for its
literals, and the clients decode it for display. The rule starts with format version 5, since all shards of an answer
must compute the same signatures.

**Cost.** A template has placeholders for an escape's digits, so these lines are classified one by one.

**Test.** `Signature.MasksWhatLooksVariable`, `SignatureScan.KeepsEscapesOnlyOnceEveryNodeDoes` and
`test_a_new_message_with_unicode_escapes_is_a_readable_change`.
