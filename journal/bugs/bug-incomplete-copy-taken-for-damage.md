# A file that was still being copied was taken for a damaged part

**Found by** a model that read the code; then reproduced in the simulator.

**How it showed.** An operator copied a lost part back, which took over a minute or spanned a restart. The replica quarantined the first half as damaged,
and unlinked the file under the running copy.

**Cause.** Recovery read a returned file as soon as it had a name.

**Fix.** A file that is shorter than the lost part, or an unknown one without a footer, is left alone until it has not grown for 5 minutes.

**Cost.** While a shard has a lost part, an unreadable orphan can delay a deletion's completion by those 5 minutes. An intact mask file did so too after a restart,
until an independent tester (a model) showed it (`LostPart.MaskFileDelaysNoDeletionAfterARestart`).

**Tests.** `LostPart.FileIsAppendedAfterASlowCopy` and `FileIsAppendedIfTheNodeRestartsDuringItsCopy`.
