# A merge of large parts of format 4 into format 3 wrote a part that cannot be opened

**Found by** a review of the id index, and then by the new fuzz target `id_index`, within two minutes. No release had it, and it was not shown on real processes.

**How it showed.** The id index of the result had a segment of more than 4,096 granules. `read_footer` refuses that in format 3, with "an id segment is malformed".

**Cause.** A segment of format 4 has up to 16,384 granules, and a merge moved the entries of a source's segment as a whole. That assumed that a result never has an older format than its sources.
But a replica selects the format by its own cluster map, which can predate the raise of the format while its log already has parts of format 4, for example if it cannot reach etcd.

**Fix.** A merge moves a segment's entries in groups of at most the result's granule limit. The other option was to give a result the newest format of its sources. That would have left
`merge_parts` able to write an unreadable part for its other callers.

**Cost.** Such a merge reads the segment's pages up to four times. Every other merge writes the same bytes as before.

**Test.** `IdIndex.CopyIntoAnOlderFormatKeepsThatFormatsGranuleLimit`, and the input `tests/fuzz/corpus/id_index/copy-into-older-format`.
