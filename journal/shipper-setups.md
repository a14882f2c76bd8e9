# Exactly-once setups for third-party shippers

## Problem

The documented Collector setup lost lines once 1,000 batches waited, Alloy dropped a batch after ten attempts, and Fluent Bit stored
a batch twice if its times were whole seconds. Fluent Bit's `es` output duplicated full chunks on a healthy cluster. None of these
pages had been run.

## An identity for each batch

None of these shippers can send a header that differs by batch and stays the same on a retry.

| Option | Result |
|---|---|
| Count whole-second times as evidence of a retry | Rejected. A wrong guess loses acknowledged lines. |
| A constant key alone | Loses the second of two equal batches. |
| A constant key, and a UUID on each line | Correct for every input. A fresh part of 246 B generated lines grew from 21.7 to 53.4 B a line. |
| A constant key, and the file and offset | Correct for files. 27.9 B a line. |
| A parameter that makes the node drop the id field | Not tried. It would change the decoder and the key's context. |

Fluent Bit and Vector use the offset, and add a UUID to lines from any other input, so that a user who adds an input stays safe. The Collector puts one UUID on
each incoming resource. Alloy and Promtail need nothing, because they stamp each line with the nanosecond at which they read it.

Wrong guesses:

- `Match_Regex ^(?!files$)` matches nothing in Fluent Bit, which ignores an empty match. The first test missed that, because its equal
  lines fell into one chunk. It now sends the second line after the first is stored, with the same timestamp.
- The Elasticsearch client's `helpers.bulk` with unlimited retries looked safe. Its semaphore keeps one waiter, so with five requests
  outstanding each timed flush replaces the previous one: of eight flushed lines, the sixth and seventh were lost. The page now uses `client.bulk`.
- The expected failure for `omelasticsearch` behind a proxy was said to show a loss, but showed a duplicate. The module loses the batch if the
  proxy's error body is empty, and stores it twice if it is HTML. Both are tested now.

## The `_bulk` response

Fluent Bit sends no `filter_path`, and reads at most 512 kB. Minimal items take 26 B each, and a 2 MB chunk can hold over 50,000 short lines, so
they do not fit either. It ignores `items` when `errors` is false, so a node omits them for its user agent only: other clients match items
to actions. With default settings, Fluent Bit 5.2.2 stored 30,000 lines as 60,000 before, and as 30,000 after. `filter_path` stays ignored, because
a superset is a valid answer for every client that sends it.

## rsyslog's repeated line

rsyslog repeats the unconfirmed line after its program dies. The template now starts with rsyslog's `uuid`, and the program skips a first line that ends a
spool file. Comparing with the spool alone is not enough, because the sender can finish that file first. So a sent file is renamed to
`ID.sent` and truncated, which needs no free space. The id is removed before sending, for the storage cost above.

The action's `queue.timeoutEnqueue` is a day, because the default both stalled the other outputs and discarded a line every 2 s. The main queue
keeps its default: the action's worker logs into that queue, so a long timeout there could deadlock.

## Faults that stay with the client

| Client | Evidence | Why a node cannot help |
|---|---|---|
| pino-loki 3.0 | `push` catches the error and returns; run | The batch never arrives again. |
| winston-loki 6.1 | `_requeue` merges the failed batch into the next; run | The body differs, and grows without a bound. |
| `omelasticsearch` 8.2302 | `curlPost` never reads the status; run | A proxy writes the response when the node is down. |
| rsyslog's memory queues | Run with a queue of 500 | No node has seen the lines. |
| logcli's tail | `TailQuery` reconnects with only its last timestamp | That request equals a first one. |

## Runs

Fluent Bit 5.2.2, Promtail 3.6.11, the Collector's 0.150.0 components, rsyslog 8.2302 and the JavaScript clients each took lost responses, their
node's death and a 600 s outage at 50 lines a second, and stored every line once. Vector, Alloy and Filebeat could not be built. In the first
long run the four replays timed out, because they sent 1,500 queued batches one at a time within a fixed 90 s; the test now waits while the backlog shrinks, and all 14 setups passed in 17 minutes.
