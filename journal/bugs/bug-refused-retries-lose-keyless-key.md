# Refused retries did not keep the key of an undated batch

**Found by** an independent tester (a model), on real processes.

**How it showed.** An undated keyless line was stored, and its client timed out. It retried every 3 s while the store had no quorum for 130 s, and the line was stored twice.

**Cause.** The gateway refuses before it decodes, and only a decoded request renewed its key. An [earlier renewal](bug-keyless-key-expires-in-outage.md) was removed, because it matched unread bodies by
[size and credentials](bug-foreign-refusals-keep-key.md).

**Fix.** Each refusal of a received body renews the keys with its digest: the tenant, the size and the last KiB. A new token changes none of these. The digest only keeps a key, which
still goes only to a request with the same content, and is acknowledged once.

**Rejected.** Not counting the time without a quorum. An equal event long afterwards would take the key, and the first one's time, although no retry had kept it.

**Cost.** A checksum of up to 1 KiB for each insert.

**Limit.** A request that is refused before its body is read, as for its token, renews nothing.

**Test.** `Gateway.RefusalsKeepTheKeyOfAnUndatedBatchOnlyIfTheyMayBeItsRetries`.
