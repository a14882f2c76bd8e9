# A second run of `insert` stored a batch twice after a truncated object

Found by an independent tester (a model) of the clients. A producer crashed within an indented object and started again, and the pipe paused in the next object.
A second run under the same key stored the next batch again. So did 30 of 900 random inputs.

**Cause.** A run that repeats a cut cannot know whether the earlier input ended there, so it repeats an unfinished object at the start of the next batch. That changed the batch, and so its key.

**Fix.** The object is not repeated if the next line starts another one, and the batch follows text exactly if it did in the first run. The widened property test also found
that the search for the end of an oversized, malformed object took the opening line of the next one.

**Wrong guess.** The first rule needed the next object to be unfinished, and missed a next line of NDJSON.

**Cost.** None.

**Still open.** A line such as `{"message":` and one event after it are also the start of one object, so a quiet pipe holds both, and a stop refuses them with exit code 1.
Flushing them would cut `{"items":[` from its last element. `PauseFlushesAnEventAfterALineThatEndsBeforeAValue` is expected to fail.

**Tests.** `TruncatedObjectThatAPauseHasFlushedIsNotRepeated`, `RepeatedCutAfterATruncatedLineGivesTheSameRequest` and `NoCutChangesTheRowsOfObjectsThatSpanLines`.
