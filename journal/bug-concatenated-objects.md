# Indented objects without a line feed between them become text

Found by an independent tester (a model) of the clients, with `cat events/*.json`. Every line is stored, with a warning, as in `1eb9553`. **It is not fixed.**

**Cause.** `LineReader` needs an object's outer braces on lines of their own.

**Designed, but not built.** The decoder could continue within the line `}{`. But `insert` would then have to cut batches within that line, before it can tell JSON
from a text dump with the same line, and a resumed run takes a cut within a line for a fragment that it must repeat. Such bodies would also be stored twice across an upgrade.

**Test.** `test_indented_objects_need_no_newline_between_them` is expected to fail.
