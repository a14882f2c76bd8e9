# A container's blank line had its metadata as its text

**Found by** an independent tester (a model), on real processes, before the release.

**How it showed.** `|= "error"` matched a blank line through the name of its pod, and `!~ "^$"` no longer dropped it.

**Cause.** The fix for [empty messages](bug-empty-message-hides-event.md) gave every such event its fields as its line.

**Fix.** An empty message stays empty under the key `log`, or under `message` beside a collector's fields. It also does if the level is the only other field.

**Cost.** An event of 0.4.0 does not record its key, so a collector's fields alone decide. The marker of each event with an empty message is decoded when it is read.

**Test.** `EventLabelsTest.BlankLineOfAContainerStaysBlank`.
