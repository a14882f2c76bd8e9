# Three mismatches with S3 services

**Found by** an independent tester (a model) who compared the S3 client with the services' documentation.

| How it showed | Cause | Fix | Test in `tests/unit/object_store/s3_store_test.cpp` |
|---|---|---|---|
| Under Cloudflare R2's rule, no part of over 128 MiB was uploaded. | An upload part ended with its last chunk, so the sizes differed. | The excess goes into the next part. | `UploadPartsHaveOneSizeWhateverTheChunks` |
| One transient error of the token service ended a backup, without its code. | Only S3's error envelope was read. | `ErrorResponse` is read too, and `IDPCommunicationError` is retried. | `ErrorOfTheTokenServiceIsNamedAndClassifiedByItsCode` |
| By reading: regions in China and the European Sovereign Cloud got a host under `amazonaws.com`. | The domain was fixed. | It follows from the region's prefix. | `AwsDomain.DependsOnTheRegionsPartition` |

None of these services was used; the tests have scripted servers. The fixes cost nothing.
