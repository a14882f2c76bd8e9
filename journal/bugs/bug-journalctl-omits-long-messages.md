# The documented journalctl command stored long messages as empty lines

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each message of 4,096 bytes or more had no text, with exit code 0 and no warning.

**Cause.** Without `--all`, journalctl writes such a value as null.

**Fix.** The example has `--all`, and a null `MESSAGE` gets a warning that names the flag. The text never reaches a node, so nothing else can recover it.

**Test.** `IrregularInput.LoneSurrogateAndOmittedJournalMessageGetAWarning`, which also covers the new warning for a lone surrogate.
