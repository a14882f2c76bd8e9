# Compressed files were stored as binary text

Found by an independent tester (a model) of the clients. A file of `pzstd` or xz was acknowledged, and its bytes stored as
messages.

## Cause

Client and node each knew a few magic numbers, without zstd's skippable frame, and took everything else for text.

## Fix

Both use `detect_compression`, which passes skippable frames, and refuse by name what `find_binary_format` knows, also inside
another compression. A second tester showed that `_doc` lacked the check, and that only zlib's default level was known.

## Cost

Such uploads now fail. A binary format without a known signature is still stored as text.

## Test

`test_zstd_may_start_with_a_skippable_frame`, `test_other_binary_formats_are_refused_by_name` in
`tests/cluster/test_insert_inputs.py`.

The fuzzer then found that `1AY&SY` at offset 4 of any line passed for bzip2, so that signature now includes `BZh`
(`BinaryFormat.NeedsTheWholeSignatureOfBzip2`).
