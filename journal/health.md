# Reporting health

## Problem

Status inferred health from replica states. It said HEALTHY while two full disks or etcd's `NOSPACE` alarm failed every
insert, said `serves_queries: true` for a lone replica that could not prove its freshness, never named a coordinator, and
counted a shard without replicas as empty.

## Options

| Option | Verdict |
|---|---|
| Infer more: repeat the read and write rules in the status code | Two copies of the protocol's rules would drift apart. Kept only for the last step: a writer and two copies. |
| Report the results of recent client requests | Covers every cause, but an idle cluster has no results, and an old failure outlives its cause. Kept only for a failed write of a pushed part, for 5 s, because no probe visits each shard's directory. |
| Insert a canary line in every shard | Exact, but each status call would add parts and log entries, and take a part interval. |
| Probe each dependency without storing anything | Chosen. |

The probes are a real fresh snapshot of each replica, a call to each peer, a one-byte write to the disk every 5 s, and an
etcd transaction whose comparison fails. Only the chosen design was built.

## What went wrong on the way

- A snapshot marks its shard as queried, which makes inserts fill the page cache. The probe's snapshot must not.
- A node's endpoints keep a replaced coordinator's old address until its restart. Reporting that as down would have
  blocked the rolling restart that repairs it, so the status follows the member list to the new address.
- `cluster up` waits until every shard accepts inserts. With a true status it would have timed out on full disks, where
  the operator needs the cluster running to shorten its retention.
- Every supervisor could clear all alarms at once, but a member that had not yet shrunk its file would raise its alarm
  again. Each clears its own, and the others' after 8 s.

## Evidence

The fault checker compares each node's status with that node's answers. Single runs:

| Scenario | Binary | Claims checked | Contradicted for over 6 s |
|---|---|---|---|
| `outages` | `bf096ee` | 127 | 3, in 5 periods |
| `outages` | With probes | 147 | 0 |
| `random --short` | With probes | 241 | 0 |

Filling two machines' disks did not expose `bf096ee`: their coordinators share those disks, so the store lost its quorum,
which the old status did report. `tests/cluster/test_health.py` fills only the nodes' disks.
