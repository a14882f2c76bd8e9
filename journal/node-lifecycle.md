# Starting and stopping a node

## The HTTP server starts before the cluster map is known

A node cannot open its replicas or its peer port until it knows its id, which is in the map. If it listened only then, a
node with a wrong store address would look like a dead one. It listens first, and answers 503 with `Retry-After`.

## What `/ready` means

| Option | Problem |
|---|---|
| The store has a quorum | A store outage would take every node out of the load balancer, although queries work. |
| Every replica is active | A rebuild can last hours, during which the node is a good gateway and takes part in inserts. |
| The process runs | A rolling restart could stop the next node while this one does not yet count towards acknowledgements. |
| **No replica is `starting`** | Chosen. A node that reaches neither the store nor both peers stays unready, though its gateway may work. |

## Shutdown does not destroy the components

On SIGTERM the replicas refuse new pieces at once, so every gateway, the node's own included, moves to the next writer
while clients are still served. `/ready` fails for `--shutdown-delay` before the port closes. Then the process exits
without running destructors: they would wait for running merges, and the files must be consistent at every instant anyway.
`test_rolling_restart_fails_no_insert` restarts each node under senders that never retry.

## Two processes with one name

A copied configuration would give two processes one node id, and both could confirm as the same replica. A node writes its
address into the map once; if the address changes afterwards, it exits. The newer process wins, because the usual cause is a
replaced machine whose predecessor is still running. The older one notices only at its next poll of the store.

## Found while assembling

- Boost.URL 1.81 parses the host of `http://127.0.0.1.example.com` as `127.0.0.1`, so the first `Host` check accepted a name
  that anyone can register. A unit test caught it, and the check now uses one regular expression.
- Two modules each defined `wintrail::SnapshotSource`. Each passed its own tests, the program linked, and a node crashed
  whenever it destroyed a replica, because the linker kept one inline destructor. A search found a second pair, `LogLine`.
  `scripts/lint type-names` now rejects such pairs.
- A frozen node accepts connections, so the client would wait out its whole timeout. Hedging would double expensive
  queries. Instead the client probes `/ready` during a slow request, and fails over if that gets no answer either.
- Exporting 4 million lines took 39.9 s in pages of 20,000 and 18.5 s in pages of 100,000 (one run each; the client used
  9 s and 4 s of CPU). The second run also had the vectorised part codecs, so the page size alone may gain less.
