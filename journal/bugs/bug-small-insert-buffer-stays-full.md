# A small insert buffer refused inserts while its writer was idle

**Found by** the simulator, in seed 7484 on `11decaf`.

**How it showed.** With a buffer of 16 kB, clients needed over 60 s to resend what 40 s of faults had left.

**Cause.** A writer sealed a full buffer at once only from 16 MiB on. One service may fill a third of `--insert-buffer`, so below 48 MiB it was refused
until the regular seal.

**Fix.** The threshold is at most a quarter of `--insert-buffer`. Sealing after every refusal was rejected, because it adds parts in every overload.

**Cost.** More parts under load with a buffer below 64 MiB. The default is unaffected.

**Test.** `SmallInsertBuffer.IsSealedBeforeOneServiceHasFilledItsShare`.
