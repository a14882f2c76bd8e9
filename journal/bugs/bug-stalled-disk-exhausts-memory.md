# A node with a stalled disk ran out of memory

**Found by** an independent tester (a model) of the core.

**How it showed.** Under 20 MB/s of inserts, the node's live memory grew by up to that rate for as long as its disk stalled: 690 MiB after 55 s, with all
buffers at 64 MiB.

**Cause.** A writer bounds its unanswered pushes, but a push that has timed out no longer counts, and its bytes still wait for the receiver's disk. The writer's
own copy had no bound at all. Only the node that holds the bytes can count them.

**Fix.** A node refuses a pushed part while half of `--insert-buffer` waits for its disk. It fetches those parts later, like any replica that has missed a push.

**Test.** `StalledDisk.KeepsOnlyABoundedSizeOfPushedParts`.
