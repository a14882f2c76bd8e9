# A deletion waited silently for disk space

Found by an independent tester (a model) of the operator's tools. It stayed `hidden` with 15 MB free for a part of 10 MB, and status was healthy.

**Cause.** A rewrite needed twice its source's size, like a merge, and its error went only to the log.

**Fix.** It needs its source's size, and the deletion's state names the error.

**Test.** `Deletion.NamesTheDiskSpaceThatItsRewriteLacks`.
