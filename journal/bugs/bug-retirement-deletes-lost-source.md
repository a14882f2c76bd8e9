# A replaced node deleted a source of a lost part

**Found by** an independent tester (a model) that read the code; then reproduced in the simulator.

**How it showed.** A replaced node returned without its log, and with the only remaining source of a part that `--allow-data-loss` had given up. It deleted the file.

**Cause.** Files of unknown origin were inspected before their own deletion, but not before that of the whole replica.

**Fix.** The retirement waits for the inspection, which quarantines the file.

**Cost.** While the shard has a lost part, an unreadable file delays the retirement by 5 minutes, and the quarantine needs free space.

**Test.** `LostPart.ReplacedNodeWithoutItsLogQuarantinesASource`.
