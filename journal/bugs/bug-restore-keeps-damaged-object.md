# A restore kept an object that a later write had damaged

**Found by** the simulator, in [seed 80446](bug-last-failing-seeds.md).

**How it showed.** A restore with `--restore-tiering` stopped with a checksum error in a stub, which no repetition cured. Damage outside the stub would have passed unnoticed into the new cluster.

**Cause.** Up to three nodes write one object. One node's damaged write replaced the object that another had verified and recorded. The writer only read the object again and then failed, and every later run trusted the record.
A damaged record likewise needed a new configuration.

**Fix.** A writer repeats its write until the object reads back right, and so does the writer of a record. A damaged record counts as missing. Before a write, the node creates an object in `restore/writes`, and removes it after
the verification. While one exists, every node and `bootstrap` read the whole object. A node uploads a damaged or missing object again, and `bootstrap` refuses it. Once `bootstrap` has recorded its run,
a missing object is not uploaded again, because the cluster may have deleted its lines.

| Option | Why not |
|---|---|
| Only repeat the write | The writer may be killed between its write and its verification. |
| Every node, or `bootstrap`, reads every object | It triples the reads, or passes all tiered data through the operator's workstation. |
| Create objects exclusively | Not every store has conditional writes, least of all for multipart uploads. |

**Cost.** About 15 more small requests for each upload, and 5 for each part that another node has uploaded, one of which reads the stub a second time. We counted these, and did not time them.

**Tests.** `NodeRepeatsItsDamagedWriteOfARecordedObject`, `ObjectThatAnInterruptedNodeHasDamagedIsRefusedUntilAnyNodeReplacesIt`, `RepetitionReplacesAnyDamagedWrite` and
`MissingObjectIsUploadedAgainOnlyBeforeTheBootstrap` in `tests/unit/backup/interrupted_restore_test.cpp`. They replace the seed's expected failure. The random seeds now damage records too.
