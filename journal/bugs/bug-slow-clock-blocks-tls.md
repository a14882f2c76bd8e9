# One slow clock stopped a secured cluster after a power cut

**Found by** an independent tester (a model) of the core.

**How it showed.** All machines restarted, one with a clock 40 days behind. Each shard of that node refused inserts and queries until the clock was corrected.

**Cause.** The node rejected its peers' certificates as not yet valid, and the start rule needs its answer.

**Fix.** Mutual TLS, which only the links between nodes and to the store use, accepts a certificate that is not valid yet. Expiry is still checked. Issuing certificates with an
early start would not help existing clusters, and some clients refuse a certificate that lasts over 825 days.

**What remains.** A clock beyond the certificates' expiry still cuts its node off, because it cannot be told from a certificate that has really expired. The etcd of a coordinator
with a slow clock stays out of the store, which the other two keep available.

**Test.** `TlsContext.OnlyMutualTlsAcceptsACertificateThatIsNotValidYet`.
