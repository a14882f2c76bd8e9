# Retries that outlast the deduplication window

## Problem

A batch has a piece for each shard group. While one shard is down, its client retries the whole batch, and the healthy shards recognise their pieces only until the key leaves their window.
So an outage of over an hour stored a further copy of every waiting batch each hour, although its client never paused. A retry that does pause is [another case](bugs/bug-retry-outlasts-window.md).

## Options

| Option | Verdict |
|---|---|
| Keep the key in the writer's memory | A failover or a restart loses it, and those are likely during an outage. |
| Write the key again into the next block, without rows | It needs no new format, but a key's block says more than that it was stored. A fence would put it in the wrong routing version, and it would outlive the expiry or loss of its rows, so that a retry is acknowledged without them. |
| Hold back the whole window while retries arrive | One client could make the index grow without bound, and merges would need that state to stay reproducible. |
| Refuse a batch before sending any piece while one of its shards is down | It fails for every batch that was in flight, and withholds the healthy shards' lines. |
| A `RenewKeys` entry, which maps keys to their original blocks in the shard's state | Chosen, and the only one built. |

## Design

A replica notes the key of each confirmed duplicate, and of each lookup that a former group answers. It logs those that are a quarter of the window old. Checkpoints carry the
state, so it survives trimming, restarts and rebuilds, and merges never see it. A renewed key expires by the rule of every other key, counted from its renewal. The entry names that window, so the fold reads no clock.

At first no reply waited for the entry, which [lost renewals](bugs/bug-retry-loses-key-renewal.md).

**Cost.** A new piece makes one lookup in a map that is normally empty. A retried key takes about 20 bytes of log every 15 minutes. An entry has at most 256 keys, because `restore-log` writes over a hundred entries
in one request to etcd. The first plan copied the limit of 4,096 from `DropRange`, which would have exceeded that request's size. The state holds 65,536 keys for each shard; further keys expire as before.

**Limits.** Nothing is renewed before format version 4. A retry that never reaches a shard renews nothing there.

**A wrong first version** renewed only the omission keys that the retry itself named. Once their source has lost its rows, a retry no longer names them, so the piece's key would have outlived them, and a later retry
been acknowledged without those rows. The replica now derives the candidates from the routing history.

**A race that the simulator found** (seed 11439 of `cec2cbeb`, not in the first 2,500). One replica renewed a key while the writer, whose index had just dropped it, built a part with it. The append compared only the last
block, which a renewal does not change. It now also looks for its keys among the renewed ones.

## Found on real processes

- **A deleted line returned** when its batch was retried until its part expired, because a key counted only while its block existed or was in `expired_keys`. Holding
  the part back would let one client suspend retention. Instead a `DropRange` marks the renewed keys of parts with deleted rows, and so does the renewal of an expired key.
  A renewal that is appended after the `DropRange` of its block marks nothing, so it acknowledges no retry whose rows have only expired.
- **The age of a retry stood still** while the request waited in the gateway and the writer, and the margin of a sixteenth of the window was meant to cover that. With a
  window of 10 s and an outage of 11 s, 57 of 160 batches were stored twice. Each wait is now added to the age.
