# One consent to a loss covered every later loss

**Found by** two independent testers (models), once for a local part and once for an object.

**How it showed.** `restore-log --allow-data-loss` ran while a part's only holder was frozen, or just after a lost object had been
copied back. The part turned up, and the cluster was healthy. When it was unavailable again for 20 s, the cluster replaced it by an
empty part without any command, and queries answered 200 without its lines.

**Cause.** `is_loss_accepted` searched every `StartEpoch` in the state, which checkpoints and backups carry for good.
`check_other_holders` also took any unreachable holder for one without a copy. The same predicate let a new writer skip the unreadable
batch keys of such a part, so a retry was stored twice if the part came back.

**Options.**

- *A deadline of ten minutes in memory.* Both scripts lose the part again within a minute, so it would not have fixed them. It also ends
  a consent that waits for the deduplication window.
- *The command replaces the part itself, and leaves no consent.* This is the simplest rule, but the command would have to last for as
  long as a part's keys are needed, which is up to an hour, and it would give up a part whose holder answers a second later.
- *A log entry that revokes the consent.* A replica that cannot append, or cannot reach the storage, revokes nothing, so the default
  would be the unsafe one.
- *Chosen: the consent lives only in the witnesses' memory,* and a replacement needs all of them. Every way to miss a recovery (a
  restart, a partition, an outage of the storage) then ends or blocks the consent. No deadline is needed, because a consent that
  survives describes a loss that has lasted.

**Fix.** `LossConsent`. `StartEpoch` names the witnesses. A writer now refuses inserts until the part is replaced, and no longer from
the consent on.

**Cost.** If a witness restarts, or the storage fails a read, in the seconds between the command and the replacement, the operator
repeats the command. The node's log says so, and the status still names the part. A replica of 0.4.0 keeps the old rule.

**Test.** `tests/simulation/loss_consent_test.cpp`, the simulator's round `RepeatedLoss`, and the planted bug `keep-loss-consent`.
