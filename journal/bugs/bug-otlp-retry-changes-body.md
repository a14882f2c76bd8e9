# The documented OTLP exporter stored a batch twice

Found by an independent tester (a model) of the clients. The application had changed a logged object before the retry.

**Cause.** Each attempt serialized the records again, and a batch's key covers its body.

**Fix.** The documented exporter serializes once, and sends the bytes itself.

Its first version ended the application on a record with a cycle, as a second tester found. Halving now isolates such a record.

The same tester showed that batches of 512 records, sent one at a time, fill the queue above about 800 records a second. The documented size is now 50,000.

**Test.** `test_documented_settings_store_a_small_batch_once`, whose record now changes with time, and
`test_documented_opentelemetry_exporter_sends_a_burst_in_few_requests`, which runs the page's own code.
