# Padded gzip and long zstd windows were refused

Found by reading (by a model). `insert` refused a gzip file with trailing zeros and a file of `zstd --long=28`. A node refused the
first too.

## Cause

The zeros were read as another gzip member, and zstd's streaming decoder allows windows of 128 MiB by default.

## Fix

Zeros after a member are skipped, and the client allows every window.

## Cost

The client takes as much memory as the file's window, up to 2 GiB.

## Test

`test_padded_gzip_and_long_zstd_windows_are_read` in `tests/cluster/test_insert_inputs.py`.
