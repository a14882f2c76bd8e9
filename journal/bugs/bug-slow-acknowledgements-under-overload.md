# Slow or missing answers under overload

The runs of [the main job](../main-job.md) and a model that compared the documents found these. [A flood of queries](bug-query-flood-closes-inserts.md) has its own entry.

## Fixed: a large upload waited 20 s for its refusal

The wait grew with the body, to keep retries off the link. But a refused body is discarded under the link's credit anyway, so the wait is now at most 3.5 s.
`faults.py run upload-flood` then gave 46% of the links' rate, as before; that is one run. A large body now retries where it used to wait.
The test is `RefusesALargeUploadWithinFiveSeconds`.

## Open

| Symptom | Attempt | Test |
|---|---|---|
| Acknowledgements took 6.0 s with stalled links, and 2.63 s with a writer's stalled link to the store. | Not reproduced in the simulator, at any phase of the part interval. Nor in the load simulator, with 25 stalls of 3 s between two machines during a burst. Neither has TCP's backoff. A link that drops only some packets [did reproduce such delays](bug-lossy-link-delays-takeover.md); the link to the store was not tried that way. | `StalledPeerLink`, `StalledStoreLink` and `load_simulation_stalled-links` pass without a fix. `LossyStandbyLink` passes with one. |
| Acknowledgements took 9.1 s at a gateway that was short of CPU. | One slow gateway sends its clients away. If all are slow, or their links are full, no schedule can acknowledge more than the hardware carries, so the excess waits or is refused. | `load_simulation_known_bug_saturated-processors` and `-links` are expected to fail. |
| Handshakes of many hosts ended just before their clients' timeouts. | [Fixed in part](bug-collapse-when-short-of-cpu.md#handshakes-in-the-order-of-arrival). | `load_simulation_small-gateways` |
| The query p99 of a replica that serves a clone rises 1.76 times. | [See its entry](bug-clone-slows-queries.md). | `OnlySourceOfACloneKeepsItsReadLatency` is expected to fail. |
