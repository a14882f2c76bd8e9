# restore-log left out a block after a transient read error

Seed 88197 of 100,000 found it. A replica sets a part aside after a read error, and only a current replica reads it again. After a rollback of the store, the holder of an acknowledged block
was not current, so its report lacked the part long after the error had ended, and `restore-log` kept the other branch without that block.

Reporting such a part as held would let a damaged file win over an intact branch. Instead, a replica reads these files again before it answers `FenceLogRequest`. While the error lasts and the part's
recovery deadline has not passed, it answers with the error, so the command refuses. After the deadline, the file counts as lost, as it does elsewhere.

`AmbiguousFork.RestoreWaitsForABlockThatHadAReadError` fails without the change.
