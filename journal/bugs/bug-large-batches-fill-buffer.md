# One service's large batches locked the others out of a shard

- **Found by** an independent tester (a model). The two related faults were found by reading.
- **Symptom.** Three uploads of 48 MiB at a time, whose rows took over 96 MiB each, made the shard refuse every other service for as long as they lasted.
  Conversely, such a batch never found room beside a steady load.
- **Cause.** `FairBudget` admitted a request of any size into an empty budget, and a request larger than the capacity only then. One request could also take
  all the free room. The receive, gateway and insert buffers share that class.
- **Fix.** No request takes over half of the free room. One large request at a time is held as an overdraft, which does not count against other services.
- **The same mistake.** An offer with pieces for several shards waited for each shard's buffer, and was refused whole if one stayed full. It now waits only
  until any of them has room, and the pieces of a full shard are admitted or refused one by one.
- **Cost.** A buffer's memory may reach its capacity plus one request, where it was the larger of the two.
- **Test.** `FairBudget.*`, and `PieceLargerThanTheBufferNeitherWaitsForOtherServicesNorRefusesThem` and `FullBufferOfOneShardDoesNotDelayAnotherOfTheSameOffer`
  in `tests/simulation/insert_transfer_test.cpp`.
