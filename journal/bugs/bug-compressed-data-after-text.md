# `insert` reported success for compressed data after text

Found by an independent tester (a model) of the clients. `cat app.log* | wintrail insert` stored the compressed rotations as text, with exit code 0.

**Cause.** Only the first bytes of an input were examined.

**Fix.** A batch with invalid UTF-8 is searched for a line that starts like gzip, zstd, xz or bzip2, and the run then fails at its end. Stopping there
would let one quoted response body end `tail -f | wintrail insert`. A header within a line is not noticed, nor is one in a request to the API, which
gets warnings.

**Cost.** Those bytes are still stored as text.

**Test.** `test_compressed_data_after_text_fails_the_command`. `test_compressed_data_after_text_is_not_stored_as_text` is expected to fail, for the command,
for a header within a line, and for a request.
