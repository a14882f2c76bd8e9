# Inserts pause for 3.2 s if a writer loses the store at a routing change

**Found by** an independent tester (a model) of the core, in 7 of 8 trials. The limit for one failed replica is 2.5 s.

**How it shows.** `add-shards` returns, and one writer's link to the store stalls. Without the routing change, the pause is 1.5 s.

**Cause.** The key lookup waits for that writer, whose fence needs the store. The delivery then goes to the same writer, and waits until it is overdue.

**Attempts.** Both ran the tester's case on real processes, and neither is in the product.

| Change | Longest acknowledgement of each trial |
|---|---|
| Demote a machine that fails a lookup after a second or more, if another replica then answers it | 2.7 to 2.8 s in six trials, and 1.9 s in two |
| Also send the pieces as resent after such a slow lookup, so that they wait for no part interval | 4.1 to 4.2 s in all twelve |

In the logs of one more trial, some deliveries reached the writer just before its demotion, so their lookups had apparently succeeded late instead of failing. A resent piece is never handed over, which
explains the second row. The first change misses the limit, and can demote a healthy machine when an outage of the store ends between two lookups. Demoting after every slow lookup, which a slow store
would cause too, was not tried.

**Fix.** A lookup asks the next replica after 0.7 s. If that one answers faster, the gateway avoids the first for this shard for 2 s, as it does after a refusal. No machine is demoted, and a slow store, which delays
every replica alike, changes no writer.

**Test.** `GatewayAfterRoutingChange`, on virtual time with scripted writers, takes under 1 s instead of over 2.5 s. The tester's case was not repeated on real processes.
