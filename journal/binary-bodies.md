# Telling binary bodies from text

## Problem

Fluent Bit's default HTTP format is MessagePack, which got 200 and became one garbled line. gzip after text did too. A 400 makes a
shipper drop its batch, so a false refusal loses lines.

## Options

- **A share of invalid bytes.** MessagePack with 200-byte messages is 90% ASCII, while GBK text is all invalid. No threshold exists.
- **The content type.** Senders often name none or a wrong one, and `insert` has none.
- **Chosen: structure, then control characters.** Only a body with a byte that is not plain ASCII among its first 32 is examined, so
  NDJSON costs nothing. MessagePack and CBOR must parse as containers with string keys, to their end or to the eighth key. BSON must
  have its size, and protobuf must parse whole. Anything else is binary if 4% of its first 64 KiB are control characters of eight
  kinds, or of three kinds if a third of the bytes are not ASCII. FIX messages and the NULs of a truncated file have one kind.

The first MessagePack value alone is no evidence, because Shift-JIS `→` starts a valid map with
an eight-byte key. Wrong guesses, which the tests found: Latin-1 text after blank lines parsed as protobuf, and so did 1 in 25,000 lines with two random bytes, so
protobuf needs three control characters. A short text before a gzip file counted as binary, until the sample ended at that header.

## Compressed data after text

A magic number starts a stream if its first frame, or its first 256 KiB, decompress. Buffering the whole stream for its checksum
would take unbounded memory. Text after a quoted header can decode under that header's Huffman tables for a while, but not for that long.
A gzip header with a file name accepts any text, so a stream must also yield output. The node searches only bodies that have invalid
UTF-8, and probes at most 16 headers. xz and bzip2 would need two more libraries, so a request with their headers is refused, and so is
the batch of `insert` that has one. At first `insert` stored the bytes as text and failed at its end, so that one quotation could not end a live pipe.
That left garbage that only a deletion removes, and a raw quotation of damaged gzip ends a pipe anyway. `--format text` keeps that behaviour.

## False refusals found later

A comparison with 0.3.0 on 1,220 bodies found no new refusal in 15 encodings, but two in logs that quote bytes. Each lost a whole batch.

- A short batch whose first line quotes a TLS handshake was `binary`. Now a body is text if half of its lines of six bytes or more are clean.
- A line that quotes a whole gzip response was taken for `cat app.log*`. A stream is now a quotation if it starts within a line, and a line break or a
  quote follows it. Joined files look like that only if the first lacks its last newline and the third starts with such a byte.
