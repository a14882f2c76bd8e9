# An indented object became text after a truncated one

Found by an independent tester (a model) of the clients. A program was killed within an object, and its first event after the restart was split into
text rows.

**Cause.** The search for the truncated object's end reached the next object's brace, and no byte was searched twice.

**Fix.** The last object that starts in a failed search is tried too. That is a repair, with its own batch key.

**Cost.** Such bytes are parsed twice.

**Test.** `LineDecoder.IndentedObjectIsReadAfterTruncatedOnes`.
