# A regular array was stored twice across an upgrade of the client

Found by an independent tester (a model) of the clients. The new `insert` repeated a run of `1eb9553` under its key, and stored the last batch again.

**Cause.** A batch's key covers its body. Earlier releases send the line feed after the last array, and the new splitter dropped it.

**Fix.** It is sent again. If a file has gained a page since an earlier run, the splitter repeats that whitespace where the run's input ended.

**Cost.** A pipe that pauses before its end sends one blank batch.

**Test.** `BatchReaderTest.WhitespaceAfterTheLastArrayIsSentAsByEarlierReleasesAndRepeatedAfterGrowth`.
