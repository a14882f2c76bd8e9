# `--word` missed an id after the escape of a non-ASCII character

**Found by** an independent tester (a model) of the clients.

**How it showed.** A query and a deletion missed the id in `{"a":"\u53f77c1e55aa90d3b2f4"}`, which is how Python writes Chinese text.

**Cause.** The index holds the word `u53f77c1e55aa90d3b2f4`, so it ruled out the granule.

**Fix.** A part's log entry says whether any of its rows may have such an id; a merge combines those of its sources. In such a part, a search
also reads the granules that do have one. It finds them once, and the result stays with the cached index page. An entry of an earlier release
lacks the field, so stored parts are searched too. No byte of a part changes.

**Rejected.** A lookup under all 65,000 escapes passes nearly every granule, because hashes have 27 bits. Another tokenizer would change the
bytes of merges, and would not help stored parts.

**Cost.** Building a part searches its batches for a backslash once. The first `--word` search for an id on a replica reads all selected granules of
parts that have such an id or rows of an earlier release, as a text search does. So does each such deletion. Ids in plain line filters are not affected.

**Tests.** `AnIdAfterTheEscapeOfANonAsciiCharacterIsFound`, and the case `han-id` in `tests/cluster/test_word_search.py`.
