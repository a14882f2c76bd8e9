# rsyslog replays a saved main queue after a kill

Found by an independent tester (a model) of the shippers: 30,000 lines were stored as 34,000 to 58,000. **It is open, and has no test.**

**Cause**, inferred. The main queue has no checkpoint, so its saved position is that of the last completed stop.

**Attempt.** With `queue.checkpointInterval="1"`, one run had not stored every line after 60 s. Whether it was slow or had lost them was not determined.
