# A copy of the disks deleted the original's objects

**Found by** a review (a model) of the manual's warning, and shown on real processes by an independent tester (a model).

**How it showed.** A cluster started from disk images, with the same credentials, and shortened its retention. It deleted an object that
was the only copy of the original's lines.

**Cause.** Nothing that the collector verified differed between a cluster and a copy of its disks.

**Options.**

- *An owner token in the marker.* The copy has the token too, and whichever cluster rotates it first deletes the other's objects.
- *Announcements of running processes, checked by asking those processes.* This needs no log entry, but it misses an original that has
  run since the images and is stopped while the copy runs, which is the script's case.
- *A record on each node's disk.* One erased or old disk, which must repair itself, then looks like a copy.
- *Objects that the log does not name, as the sign of another cluster.* An idle original uploads nothing.
- *Announcements for each shard.* At 60 shards that is about 1.5 million requests a day, by calculation.
- *Chosen: shard 0 logs a random id every 10 s, and then writes it to the bucket.* The log survives whatever lines survive, and two
  histories never draw the same id. An unknown id stops the collection in both clusters.

`resume-collection` adopts the unknown ids into the log instead of deleting their objects. Every replica thereby learns when to start
its 30 s of observation again, and the ordinary clean-up removes the objects.

**What no design can notice.** If the original has not run since the images, the bucket and the copy's disks hold exactly the bytes
of a plain restart, after which collection must work.

**Gaps that a second tester (a model) found.** A first replica with read-only credentials logged ids that it never wrote, which kept the others from taking over. It now
yields to them. And the manual had dropped its warning against copies, although an original below format version 5 does not announce itself.

**The soak test** took the running cluster's announcement for a leaked object. It now allows two announcements, the current one and its successor, and nothing else.

**Cost.** A tiered cluster makes a listing, a write and a deletion every 10 s, and shard 0 logs one entry. Objects are not deleted for
30 s after a replica of shard 0 starts, unless another replica has run longer, nor while shard 0 has no working replica. A restore that
loses the entry of a written announcement needs `resume-collection`. Clusters announce themselves from format version 5 on.

**Test.** `Tier.AnotherClustersAnnouncement…`, `Tier.AnotherReplicaAnnounces…` and `Tier.OwnAnnouncements…`, the simulator's `run_cloned_cluster_round`, and the planted
bug `ignore-other-cluster`.
