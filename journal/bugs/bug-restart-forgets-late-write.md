# A deleted object returned after its uploader had restarted

**Found by** an independent tester (a model) of tiering.

**How it showed.** A proxy answered an upload with 504, and delivered it 45 s later. The repetition succeeded, the uploader restarted, and
a deletion completed. The late request then wrote the object again, with the deleted line.

**Cause.** Only a task in the uploader's memory kept the object for a minute. A move of that replica ended the wait too.

**Fix.** `CommitUpload` records that no request of the upload has failed (`RemoteObject::is_write_final`). Every other object waits a
minute once it is obsolete, so the default is the safe one, also for objects of earlier releases and of restores. Waiting for every object
would need no field, but would add a minute to every deletion of tiered lines.

**Cost.** A deletion of lines in such an object completes a minute later.

**Test.** `Tier.ObjectOfARepeatedWriteOutlastsTheFirstRequestAfterARestart`.
