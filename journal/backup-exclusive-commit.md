# Backups commit by exclusive creation

**Problem.** Each run wrote a manifest under its own name, listed the others, and withdrew its own after a collision. Markers and a chain of predecessors told
`--keep` which manifests might still be withdrawn. Four rounds of fixes left three known bugs: fewer than N backups, a listed backup without its
files, and a killed run's backup as the default for a restore.

| Option | Verdict |
|---|---|
| More markers | Each earlier marker closed one interleaving and opened another. |
| A lock object with an expiry | It orders runs by a clock, and a paused run outlives its lock. |
| A lock in the coordination store | A paused run still deletes after its lock has ended, and a restore has no store. |
| **One fixed name for each number, created exclusively** | Chosen. Nothing is ever withdrawn. |

Exclusive creation alone is not enough. A slow `--keep` could delete a file that a later backup had uploaded again under the same name, because
a replica that merges late can bring an old file back. So a file's name carries the number of the backup that uploaded it, and a backup uses only its
predecessor's files and its own. A pruned manifest becomes a tombstone of 7 bytes, because a paused run could otherwise create that number again.

Three details came from looking for counterexamples:

- A store that ignores `If-None-Match` would let one run overwrite another's manifest, even without `--keep`. A probe detects such a store. There each run
  keeps its own name, and `--keep` is refused.
- The fixed name keeps the old pattern, with zeros for the cluster and the time. Release 0.3.0 then takes the location for another cluster's. With a new pattern
  it would not have seen the new manifests, and its `--keep` would have deleted files that they name.
- Repairs by `--verify` rewrite a file under its existing name, so that earlier backups are repaired too.

**Cost.** A file that only an older backup than the last one has is uploaded again. Tombstones stay, at one small object for each backup.

**Test.** `tests/unit/backup/overlapping_runs_test.cpp` steps four runs through seeded interleavings with pauses, lost responses and kills, and checks the location after every
request. It replaces thirteen scripted tests of the withdrawal, three of which were expected to fail.
