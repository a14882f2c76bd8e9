# During an upgrade, a conflict was taken for a routing change

- **Found by** `faults.py run upgrade` from 0.1.0.
- **Symptom.** An upgraded gateway held batches for 5 s, and then refused them with "cannot read version 1 from the coordination store". Acknowledgements took 6.2 s.
- **Cause.** A writer of 0.1.0 answers `conflict` when another replica stores the same rows. Later gateways read that code as a stale routing version, and waited for a newer one.
- **Fix.** At format version 1, which has no routing changes, the piece goes to the next replica.
- **Cost.** None.
- **Test.** `Version1Gateway.ResendsAfterAConflictInsteadOfWaitingForANewRouting`.
