# Three of 20,000 seeds fail (open)

**Found by** the simulator, in seeds 100,000 to 119,999 of `63cf80eb`. No fix has been attempted. Each seed is a CTest entry that expects its failure.

**Seeds 104817 and 111444** store a piece again although a retry has just renewed its key. In both, no attempt is answered for over 10 s, and then two attempts overlap. One is
acknowledged, after a `RenewKeys` entry, and within a second another writer appends the piece. The checker's rule for copies within the window does not fire, so the earlier copy
had left the window, and P6 permits the new one. A guess from the traces: one writer still knows the key, and the other checks its proposal against new blocks, but not against
new renewals.

**Seed 105292** shows a line at an age of 53 s, 15 s after the faults have stopped. Its trace has changes of tenants' retentions, failing log writes and a `restore-log`. The cause
has not been looked for. Measured ages omit the time in which they could not be saved, which may explain it.
