# One framer for `insert` and the node

## Problem

`insert` and the node each decided where a record ends. The client guessed what the node would join (`object_boundaries`), decided
arrays at pauses (`flush_held_array`), and logged its timed cuts so that a second run could repeat them (`batch_log`). Over a dozen
journal entries patch their disagreements, and four known issues remained: a pause changed the records, an object beyond
`--batch-size` became text, two keyed runs on different machines duplicated a pipe, and a run repeated across an upgrade duplicated arrays.

## Decision

`RecordFramer` holds a record until its bytes decide it. The node calls it with a whole body, and the client with chunks. The
client sends one record on each line with `framing=lines`.

- **The grammar is that of 0.3.0, quirks included**, because a batch key does not tell two decodings apart unless a suffix does.
  One rule looked acausal: a failed search for `\n}` bars the objects that it has passed, except the last. It is causal as
  "no closing line has followed the failed brace, and no opening line precedes the closing one".
  400,000 generated bodies were decoded by both releases: 397,062 had equal keys, rows and warnings, and the other 2,938 are the
  new refusal of irregular objects after an array.
- **That refusal is only for requests.** Reading those objects as events would change their key, so a retry across the upgrade
  would be stored twice. The client of 0.3.0 already stored them as events, so the new one does too.
- **A node of 0.3.0 ignores `framing`**, and would join lines that the client has left as text. It does read a body line by line
  if the content type contains `text/plain` anywhere, so the client puts that in a parameter, and `framing=lines` has the key of
  text. Only the warnings are missing during an upgrade. Negotiating a capability would have failed on a retry at another node.
- **Lines are copied verbatim**, even a missing last newline and the whitespace after a last array. So files of lines and arrays keep
  the keys of 0.3.0 under a user's key, which matters for spools. Objects that span lines cannot; the changelog gives the step.

Decoding costs the same within the noise of a loaded machine. The best ns per line of four alternating runs of `ingest_decode`, for 0.3.0 and now:
canonical NDJSON 195–275 and 198–213, NDJSON with `msg` 338–357 and 341–383, and text 106–120 and 84–118. Text was 1–12 ns slower until its two
checks were inlined.

## Resuming

The printed key used to list every timed cut, and the second run sent everything again. That needed a file after 200 flushes, and
failed after an hour. Now the key has the acknowledged offset with a checksum, which the second run verifies and skips, and the
cuts of the few batches in doubt, with the time of their first attempt.

An input's end decides its last records, and a grown input may decide them differently. Options:

1. Refuse a grown input whose records differ. That refuses every log file that was read within a line.
2. Send the final records as their own batch, and store them again if they differ. A held megabyte would be duplicated for one
   changed line.
3. Chosen: the key lists the input size at each such end. The second run frames the final records of a copy of the framer there, and
   then drops the later records that repeat them. A seeded test grows, fails and resumes 3,000 inputs at random bytes.

## Under a user's key

Only the size cuts. A signal would cut a last batch that a repeated run stores again, and dropping it would lose the lines of a
pipe that cannot be repeated, so it is saved to a file. A producer that ends early without a signal still leaves a short last
batch, and so does a file that grows later. The options were:

| Option | Verdict |
|---|---|
| Ask the cluster | It keeps only a hash of the key and the body together, so it cannot find a batch by its key alone. |
| Save each run's resume key, and apply it to the next run | It would skip lines that went to another cluster or tenant, and refuse every other input under the key. |
| Repeat the recorded cuts, as `batch_log` did | Exact, but it brings back the waits, the lock and the line checksums. |
| **Claim each batch in a file, and refuse another body** | Chosen. The refusal prints a key that repeats the claimed batch, so the existing resumption stores the rest. |

A claim is named by the key, the line number and the first line, so another input under a constant key passes. Each run writes its own file and then reads the
others, which needs no lock. Claims also cover grown files and a changed `--batch-size`, which 0.3.0 duplicated. Two machines share no claims, as they shared no `batch_log`.

Across the client's upgrade, the `batch_log` of 0.3.0 tells that it sent a pipe in other batches, so that run is refused. For a file it left no record, and the cluster
cannot be asked. Only the bodies of 0.3.0 would be recognised, which takes its whole second framer. So a file of objects that span lines remains an upgrade step.

A first line that resembles a broken array now holds a pipe for up to 1 MiB. Deciding at the end of each line that does not end
like an element was rejected: `[{"msg":"a` with a raw line break would become text instead of an error. `insert` names `--format` after 3 s.
