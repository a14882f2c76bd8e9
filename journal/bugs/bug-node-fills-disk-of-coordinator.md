# A node that filled a shared disk took its coordinator down

Found by an independent tester (a model) of the operator's tools. After a restart the coordinator had no free byte, and never started again.

**Cause.** etcd frees its preallocated segment of 64 MB when it stops, and the node took that space, down to its reserve of 16 MiB. At the next start the preallocation failed,
and on ext4 kept every free byte.

**Fix.** The default reserve is 1% of the disk, up to 256 MiB. The supervisor allocates the segment when etcd has stopped, and keeps etcd from trying where it does not fit.

**Second fix.** Under about 14 GB, that reserve was less than the two further segments that etcd needs, so it exited once its segments were full. The reserve is now at least 160 MiB. A disk under 512 MiB keeps 16 MiB:
etcd alone takes half of it. A file that the supervisor holds and releases was rejected, because the node could take the space first. A node that has such a disk to itself loses up to 144 MiB, unless it sets `--reserved-disk`.

The first version gave up an allocated segment if under 8 MiB more were free, so etcd exited much later. A second tester found that.

**Test.** `test_stopped_member_keeps_the_space_of_its_next_segment_or_starts_without_it`, `test_coordinator_starts_new_log_segments_on_a_small_disk_that_its_node_has_filled` and `test_default_reserve_grows_with_the_disk`.
