# One harness for the tests and tools

Five classes started clusters, four sent HTTP requests, and two simulated a machine. Several scripts had their own besides. The copies had
drifted: only one machine refused to shut down a file system that was not its own loop device, and only one reported errors other than
`ENOSPC` while it filled a disk. A search for repeated lines found none of them, because each had been written separately.

`tools/harness` now holds one of each. The checkers stay apart, since their value is that two readings of the promises agree. The price is
that a bug in the harness now reaches both. The acceptance check still writes an unsynced file before each power cut, and fails if it survives.

## Where the copies differed

| Subject | Fault scenarios | Acceptance check | Now |
|---|---|---|---|
| Connections | One for each thread, checked before use, nothing resent | A shared pool, unchecked, a `GET` resent once | `is_pooled` |
| Transport failure | Status 0 | Status 0 | Status 0. The cluster tests raise it, as they did, even if a refusal follows a broken upload. |
| Disk | 4 GiB, `discard`, `noinit_itable` | 3 GiB, default options | Parameters |
| Queue of a limited link | 100 ms | 50 ms | A parameter |
| Packet filter | Rules add up, and apply within a machine | Each call replaces the last, and spares loopback | Two methods on one rule writer |
| Filling a disk | Until 4 KiB fails; only `ENOSPC` is expected | Halves from the free size; ignores any error | The first |
| Shutting down a disk | Unchecked | Checks the mount point and the device | The second |
| Power cut | Kill, then shut down the disk | Freeze, shut down the disk, drop all packets, kill | Each keeps its sequence |
| Addresses | Machines from `.1` | Machines from `.10` | The second |

The deployment tests used to kill only a coordinator's supervisor, whose etcd then got `SIGKILL` as its parent-death signal. They now kill the group.

## Rejected, and mistakes

- **One connection policy.** Checking a pooled connection before use would hide from the acceptance check a server that closes idle connections
  under a `POST`. Dropping its resend would fail reads on connections that a power cut left half open. Either changes what a scenario measures.
- **One packet filter.** The first version spared loopback for both. A partition of all machines from all machines also cuts a node off from the
  coordinator beside it, so that would have weakened the store outages without failing any run. It was caught by reading the callers.
- **One class for both kinds of cluster.** `cluster up` owns its processes and `cluster init` leaves them to the caller, so they share an
  interface and little code.
- The tests' `read_metric` at first lost the ability to select one series. A test of cancelled tails caught it.
- `install_package` mounts an empty `/run`, which hid the machines' network namespaces once they were files there. It now mounts it first.
- We expected to save about 200 lines, and saved a few dozen: types, imports and the parameters above took most of what the copies had.

The asynchronous load generators (`acceptance/overload.py`, `compare/scan_clients.py`), the proxy of the shipper tests and the probes of
TLS ports keep their own sockets, because their bytes and pacing are the subject of the test.
