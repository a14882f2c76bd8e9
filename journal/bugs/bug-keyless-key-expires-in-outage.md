# A keyless batch was stored twice after an outage of two minutes

Found by an independent tester (a model) of the core. The client retried at one node every second.

## Cause

Only a decoded request renewed its key in `BatchKeyPool`, and a gateway without a quorum or credit refuses before it decodes.

## Fix

Every refusal renews the keys of bodies with the same checksum. Bodies of over 4 KiB are matched by their size, so that a refusal
before the upload counts too. So are compressed ones, whose header may differ in each attempt.

A tester's lead was that a refused token or a full receive buffer renewed nothing, because neither reaches the gateway. The dispatcher now reports their `Content-Length`,
which matches every body of that size (`RetriesThatNeverReachTheGatewayKeepTheKeyOfASmallKeylessBatch`). It now needs [equal credentials](bug-foreign-refusals-keep-key.md).

## Cost

One checksum of up to 4 KiB for each keyless request.

## Test

`Gateway.RefusedRetriesKeepTheKeyOfAKeylessBatchThroughALongOutage` and `LoadedGateway.RetriesThatAreRefusedUnreadKeepTheKeyOfAKeylessBatch`.
