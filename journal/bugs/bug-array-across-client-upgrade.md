# A regular array was stored twice across an upgrade of the client

Found by an independent tester (a model) of the clients. The new `insert` repeated a run of `1eb9553` under its key, and stored the last batch again.

**Cause.** A batch's key covers its body. Earlier releases send the line feed after the last array, and the new splitter dropped it.

**Fix.** It is sent again. If a file has gained a page since an earlier run, the splitter repeats that whitespace where the run's input ended.

**Cost.** A pipe that pauses before its end sends one blank batch.

**Test.** `BatchReaderTest.WhitespaceAfterTheLastArrayIsSentAsByEarlierReleasesAndRepeatedAfterGrowth`.

**Regression.** A second tester showed that a run with fewer pages recorded that line feed, which shifted the batches of the next run. It is now omitted where an earlier run
went further (`test_run_with_fewer_pages_does_not_shift_the_batches_of_later_runs`).

**It remains** if `[]` or another line follows an array. Earlier clients send the rest of such an input as text, so repeating their bytes would store its events as text again. So it does for
[joined objects](bug-concatenated-objects.md) that earlier clients cut. `SendsTheBatchesOfEarlierReleasesForEveryInput` is expected to fail.

The client alone cannot choose between the two. A run of `1eb9553` left no file in an empty home directory, so the new client sees the same input and state whether or not that run took place.
The only way to ask a node about the old bytes is to insert them, which stored a second array as one line of text. A request that only looks up a key was not built: an old node would not know it.
