# The cost of TLS records

## Problem

TLS on every link took 38 to 47% of the efficiency. A line of 252 B passes the cipher as about 750 B: once from the client, its
175 B of rows twice between gateway and writer, and its parts twice for each of two peers and each merge level.

## Method

`measure_ingest.py reference --shards 10 --nodes 3 --duration 25`, four clusters at once on a Zen 5 with a load average of 20 to
80, three rounds. The rounds differ by more than the variants, so compare within a column. In the third round the generators fell
behind.

| Nodes' CPU seconds | Round 1 | 2 | 3 |
|---|--:|--:|--:|
| Plain | 14.3 | 19.3 | 15.5 |
| TLS, before | 18.4 | 24.9 | 20.3 |
| Up to 16 records in a system call | 18.5 | 24.6 | 19.6 |
| And the VAES cipher | 16.4 | 22.6 | 18.8, for 12% more lines |

## A wrong guess: system calls

We expected the write for each 16 KiB record, and the two `setsockopt` calls that corked them, to be the largest part. Batching
gained 0 to 3%, which is within the noise: on loopback the bytes cost more than the calls, and the batch adds one copy. It stays
because calls cost more between machines (not measured by itself there), and because OpenSSL no longer needs a read buffer of
64 KiB for each connection.

A batch makes "written" ambiguous. A call is reported as undelivered if its frame was not counted as written, so `TlsSession`
counts exactly the records that the kernel has taken whole.

## The cipher

The profile had 270 ns a line in libcrypto. OpenSSL 3.0 has only 128-bit code for AES-GCM. One record of 16 KiB on the same busy
Zen 5, one run:

| Code | µs | For 300 B |
|---|--:|--:|
| OpenSSL 3.0, AES-128-GCM | 8.4 | 0.63 |
| OpenSSL 3.0, ChaCha20-Poly1305, with AVX-512 | 5.5 | 1.23 |
| Intel's IPsec library 1.3, AVX2 | 9.8 | 0.25 |
| The same, VAES with AVX-512 | 2.3 | 0.10 |

| Option | Verdict |
|---|---|
| Prefer ChaCha20 | It wins only with AVX-512, and only for large records. |
| Kernel TLS | The test machines' kernel has no `tls` module. Not measured. |
| Our own record layer after the handshake | Not built. It would save two copies and about 50 ns a line in libssl, but alerts, key updates and TLS 1.2 would be our code. |
| **An OpenSSL provider around the IPsec library** | Chosen. OpenSSL keeps the protocol. It halves the cost of TLS above. |

## Roofline, and what is missed

At 2.3 µs a record, 750 B cost 105 ns on the busy machine. **Processors without AVX-512 gain nothing from the provider**, and the
benchmark machine is such a Zen 3. It has 256-bit VAES, but neither library has code for that in Debian 12. There the cipher
needs an estimated 150 to 250 ns a line.

On the Zen 3, with two clusters of 2M lines/s at once, which overloaded it, this code gave 337,000 lines per CPU-second beside
305,000 of release 0.1.0 (one run). `memmove` was 7% of a profile there. We suspected glibc's `rep movsb`, but
`glibc.cpu.x86_rep_movsb_threshold` changed nothing: 274,000 and 275,000 by default, against 257,000 and 273,000.

The target of 4 times ClickHouse allows about 1,200 ns a line. The profile of a 45 s run on that machine, which gave a ratio of
1.8, has these nanoseconds per line:

| Event loop, user | Seal | Event loop, kernel | Decode | Merge | Disk | etcd | Transfers |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 904 | 521 | 464 | 293 | 198 | 124 | 116 | 25 |

So the stages that have nothing to do with sockets already take 1,280 ns, and free TLS would not reach the target. The next step
for the transport is fewer bytes: compressed rows would shrink both the cipher's and the kernel's share.

## No checksum inside TLS, and one wake-up for a large frame

Three clusters at once on a busy Zen 5, 667,000 lines/s for 24 s, one run. Figures are ns a line, without page faults and etcd.

| | Nodes | xxHash | Event loop, user | Event loop, kernel |
|---|--:|--:|--:|--:|
| Before | 1,420 | 36 | 506 | 263 |
| No payload checksum, replies without a copy, and [direct reads](file-writes.md#reading-past-the-page-cache) | 1,368 | 10 | 467 | 263 |
| And `SO_RCVLOWAT` while 32 KiB or more of a frame or a body are missing | 1,356 | 12 | 467 | 252 |

We expected the first read of cold rows to move from the checksum to the cipher's copy, as it once moved the other way. Little of it did.
The threshold should gain more where packets are smaller than loopback's; that was not measured. A tick of the connection still reads
whatever has arrived, so a slow link is not taken for silence.

With the provider, libssl, OpenSSL's calls around the cipher and its five copies still take about 120 ns a line, and a fifth of a one-line
request. Only a record layer of our own would remove that, which was rejected again.
