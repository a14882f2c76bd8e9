# Shippers dropped or repeated batches with their documented settings

The shippers' pages admitted most of it, and an independent tester (a model) saw the Elasticsearch client lose batches too.

## Cause

The JavaScript OTLP exporter retries five times, the Elasticsearch client three times, and pino-loki never. Their small batches
had nothing that identifies a retry.

## Fix

The documented settings changed. The OTLP exporter is wrapped in a loop with one `Idempotency-Key` for each batch. The
Elasticsearch client gets `maxRetries` and an `_id` for each document. pino is piped into `wintrail insert`.

winston is piped too. winston-loki has no setting that helps: `clearOnError` and `batching: false` drop a failed batch, and otherwise its `_requeue` merges it with newer lines.

rsyslog now runs `wintrail insert` for each batch, through `omprog` and `docs/shippers/rsyslog_insert.py`. That program repeats a batch under one key until it is stored,
and only then confirms it, so rsyslog neither regroups nor discards it. Killing the program four times lost none of 5,000 lines, and stored 65 twice.

These remain for the other modules, because a node cannot act for the client:

| Client | Fault | Why |
|---|---|---|
| pino-loki | Loses a refused batch | It sends each batch once, and a node without a quorum must not buffer it. |
| `omelasticsearch` behind an HTTP proxy | Loses a refused batch | It resends only after a broken connection, which the proxy turns into a status. If the node is down, the proxy answers alone. |
| `omelasticsearch`, winston-loki, and small batches without a key | Store lines twice after a lost response | The retry has other bytes, or equals a second real event. Only a key for each line could tell, and at 16 bytes each for an hour those would take 115 GB at 2M lines/s. |

The settings in `docs/shippers/nginx.conf` remove most of these. That proxy closes rsyslog's connection instead of answering 502, and repeats a request at another
node under a key of its own. An outage of the whole cluster still loses pino-loki's batches, and can repeat one whose outcome was unknown.
Only a separate port adds that key: a tester showed that it defeats the deduplication of shippers that repeat a body unchanged.

## Cost

Existing programs must adopt the settings. The wrapped exporter opens a connection for each batch, and rsyslog starts a process too. Its host needs Python and `wintrail`.

## Test

`test_documented_settings_outlast_an_outage` and `test_documented_settings_store_a_small_batch_once` in
`tests/clients/test_shippers.py`. Four expected failures there show what remains. Three of those tests also run with the documented setup, and pass.
