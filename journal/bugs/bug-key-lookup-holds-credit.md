# Key lookups at a shard that was down made a gateway refuse other services

**Found by** an independent tester (a model) of recent fixes. 17 of 20 batches of a service on healthy shards got 503 `overloaded`.

**Cause.** A request held its credit until its pieces were transferred. Before that, it may look up its key: in a former group after a routing change, or for an earlier
release's decoding of its body. At a shard that was down, each lookup held the credit for 5 s, and all services share that of a size class.

**Fix.** A lookup that takes over 100 ms redeems the credit. Redeeming it at once would have exempted ordinary batches from the limit on the link after each routing change.
The decodings that wait for a lookup now count against the gateway's buffer, since the credit no longer bounds them.

**Cost.** A batch whose lookup is slow but succeeds is sent without credit, as a rerouted one is.

**Test.** `KeyLookupAtAShardThatIsDownHoldsNoCredit`.
