# An invalid etcd setting erased a coordinator's disk

**Found by** an independent tester (a model) of external services.

**How it showed.** A coordinator restarted with `--etcd-flag=--heartbeat-interval=100`. It erased its intact disk and removed
its member, which left two voters.

**Cause.** Two exits of etcd counted as proof of a damaged disk. The check of the flags, `etcd --version`, ends before etcd
validates their values.

**Fix.** Before it suspects the disk, the coordinator runs etcd with the same settings on an empty directory, as a member of
a cluster that it cannot find. Only if etcd gets as far as creating its `member` directory do the exits count against the disk.

**Cost.** One short run of etcd after each repeated exit.

**Test.** `tests/cluster/test_failed_starts.py`.

**Second fix.** Another independent tester (a model) showed that etcd checks `--auth-token` and opens its metrics port after it has
created `member`. The disk is now suspect only if a one-member store with the same flags, in a new directory and on other ports, also
answers a request. The same test has both flags. At first it ran only under `TMPDIR`, and a third tester (a model) showed that a small one
blocked every repair. It now tries the data directory first (`test_damaged_member_rejoins_without_a_temporary_directory`).

**Third fix.** That tester also erased a disk with `--wal-dir`, which the probe had to override, and with `--max-request-bytes=10`, under which
etcd runs but commits no write. Flags that move etcd's files are now refused. With any other flag, no disk is discarded for any reason unless the
probe commits a write.

**Fourth fix.** With under 160 MB free, no probe could run, and the disk counted as full. A further tester (a model) erased one that way with
80 MB free and a port in use. It now counts as full only below the 64 MB of one log segment (`test_invalid_etcd_setting_keeps_a_nearly_full_disk`).

**Fifth fix.** A damaged member with between 64 and 160 MB free then kept its disk for ever. The 160 MB were a wrong guess: etcd preallocates a second
segment, but runs if that fails. The probe now runs from 65 MB, and less counts as full (`test_damaged_member_rejoins_on_a_nearly_full_disk`).
That sufficed on tmpfs. On ext4 the failed preallocation kept all free blocks, so the coordinator also truncates that file of the probe.
