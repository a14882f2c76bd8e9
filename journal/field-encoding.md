# Encoding fields and stack traces

## Problem

The first format kept a dictionary for each key, so a field cost a name lookup at the gateway, a value lookup in the seal
and another in each merge. Container logs (9 fields) cost 1.9 times less CPU than in ClickHouse, stack traces 1.6 and
nested events (63 fields of 4,200 keys) 1.1, against a target of 2. A piece of nested events was larger than its JSON,
because nearly every field listed its whole path.

The method is in [part-encoding.md](part-encoding.md).

## Records, lines and cheap inserted parts (a8d791b)

This commit made four changes, **which were measured only together**, in one run of each build side by side. Times are
therefore good to about 30%.

- A row's values form one record, which is transposed only if it is distinct, and only in merged granules. Trace ids
  stay outside the record, or no two records would be equal.
- Lines of long messages get a dictionary of their own.
- Inserted parts use byte packing instead of prefix codes.
- A merge orders the due rows of all sources without a heap, and keeps its dictionary mappings across granules.

| Input | Seal ns | First merge ns | Inserted B | Merged B | Search ns |
|---|---|---|---|---|---|
| Reference | 578 to 426 | 550 to 328 | 30.2 to 36.6 | 21.0 to 21.5 | 18 to 12 |
| Container logs | 1,322 to 871 | 1,063 to 598 | 62 to 73 | 23.9 to 21.9 | not recorded |
| Nested events | 9,799 to 6,890 | 10,324 to 6,752 | 400 to 501 | 218 to 226 | 46 to 45 |
| Stack traces | 4,858 to 5,184 | 5,499 to 4,886 | 484 to 421 | 150 to 94 | 897 to 476 |
| Real programs' logs | 578 to 534 | 661 to 691 | 27 to 38 | 12.9 to 12.9 | 56 to 57 |

The reference row also includes the prefetches and LZ4 templates of part-encoding.md, without which it takes 20.9 B.

The cost: reading one row of a merged granule of nested events went from 0.7 to 1.5 ms, since all its records are
assembled.

## Shapes in row batches, parents and leaves in granules (d4cdc9a)

A batch now lists whole shapes, with each parent path once. A granule stores each key as two indexes, where it had
compressed 4,000 whole paths. Against the build just before it, on one shared processor:

| Input | Decode | Seal | First merge | Piece B | Inserted B |
|---|---|---|---|---|---|
| Reference | −1% | −9% | −3% | 183 to 180 | 36.6 |
| Container logs | −2% | −8% | within ±6% | 321 to 311 | 73.1 |
| Nested events | −11% | **+7%** | **+3%** | 2,565 to 1,818 | 500 to 473 |

The wrong guess was that the seal would gain most, from giving LZ4 half the bytes. It now looks up every key of every
new shape, where the gateway's name cache had removed repeated ones. The change stays for the 750 bytes a line that no longer cross
the network, at 1 ns each or more.

| Follow-up | Gain by itself |
|---|---|
| Do not copy shapes over 512 bytes into the block's dictionary; prefetch a row's keys; check records without their keys; hand over the part's buffer | Nested seal −15%, measured together |
| Branch on new keys instead of mapping them without a branch | Nested merge −1% |

## What failed

- **One dictionary for a group of small columns,** tagged by key. The setup of 3,500 dictionaries a granule was not the
  cost: 1,416 against 1,244 ns a line, in a run where everything else was 8% slower.
- **A hash map of views for shapes.** `std::hash` took 1,800 ns a line for 900-byte shapes.
- **A masked load of an empty view.** From a null address it takes a microcode assist, which raised `add_row` on
  reference lines to 240 ns.
- **No LZ4 in inserted parts:** nested seal −22% for 250 more bytes a line. That saves 5 ns for each byte added, and a
  profile of the cluster puts a byte of an inserted part at 2 to 4 ns, and more with TLS. It is not worth half as many
  disk writes again. On reference lines it saves 1.5 ns for each byte added.

Keeping nested objects as JSON text, as ClickHouse does, was ruled out by calculation. LZ4 and then zstd on 1,900 bytes
cost about 9 µs, as much as our seal and merge together, and every query of a field would parse JSON.

## Fewer instructions for each field and line

A field took about 130 instructions for its key in the seal, and 110 for its value in the merge. The method and the totals
are in the third round of [part-encoding.md](part-encoding.md). A figure is from one run unless several are given.

| Change | Gain by itself | Cost |
|---|---|---|
| A key of up to 28 bytes is one vector, with its size and its parent (e4575f2) | Nested seal −8% | |
| A repeated value of a wide record becomes a 2-byte reference, instead of LZ4; the same pass checks the record (75f7e83) | Nested seal −27%, merge +2% | 39 more inserted bytes a line, or about 90 ns in the cluster |
| Short values use the keys' dictionary, and transposing has no branch for hex keys (5a92332) | Nested merge about −7% | |
| Short decimals are packed at two characters a byte, instead of zstd (167073b) | Nested merge −4, −4% | 1 B a line |
| Carry a shape's count of hex keys; no branch in translating a shape (3806f64) | Nested seal −3%, merge −4% | |
| List a granule's parents by id (e833603) | Nested seal −2, −2% | |
| Compare a line with the entry after the previous line's, before hashing it (7a71be8) | Stack traces: seal −6, −6, −8%, merge −2, +4, −4% | |
| Find LZ4 matches for lines only at word starts, in four lanes (9e73100) | Stack traces: seal −10, −16, −13%, merge −3, −2, −6% | 16 more inserted bytes a line |

The references and the decimals are new encodings that identify themselves, so older parts stay readable.

| Attempt | Result |
|---|---|
| Look up keys without a branch, by storing each as a candidate entry | Seal −6.5% against −8%. The store's address depends on the previous lookup. |
| References into the decoded records, which simplifies the encoder | Seal +14%, merge +7%, 4 B less. The decoder loads what it has just stored, and the encoder's choice compiled to a branch. |
| Separate tables for a value's input and output offsets | Seal +5% |
| A branch-free dictionary of 16-byte values, only for columns | Merge 2 to 3% faster than the shared one, which also covers 28 bytes. Not worth a third dictionary. |
| Pack IP addresses and other long numeric values too, and probe them with LZ4 | The same time, and 0.8 B more |

## Where it stands

Nested events remain the worst input. A field passes through about 17 loops between the JSON and the merged part, and
none is above 10% of their sum. The largest items are the seal's key lookups and references, and the
merge's value lookups and zstd.
