# A disk that took no write cost its peers their whole bandwidth

**Found by** an independent tester (a model) of the core, with disk faults.

**How it showed.** One node's disk was full, or failed with EIO. With 70 MB stored and no client request, its two peers sent it 148 MB/s for as long as the fault lasted.

**Cause.** A fetch downloaded a chunk before it learnt that the disk refuses it, and every missing part was fetched again after 500 ms.

**Options.** A growing delay would still download useless bytes, and would delay the recovery once space is freed. Asking the disk first does neither.

**Fix.** After a refused chunk, each fetch of that replica begins with `PartDirectory::probe_write`: the rest of the part must fit, and a synced write of one byte must succeed.
A complete fetch ends the probes. A disk that takes one byte but no chunk, although it reports free space, still causes repeated downloads.
By reading, a failed probe also postpones the check of a quarantined copy of the part until the disk works.

**Test.** `StorageFailure.UnwritableDiskDownloadsNoPartRepeatedly`.
