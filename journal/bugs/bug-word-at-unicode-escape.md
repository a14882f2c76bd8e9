# `--word` ignored `\u` escapes and nested JSON text

**Found by** an independent tester (a model) of the clients.

**How it showed.** A deletion of `Ren` removed `{"a":"Ren\u00e9e"}`. It left `Jos\u00e9` for `José`, a word after `\u003c`, and one after
`\\n` in a JSON string that holds JSON text.

**Cause.** `any_field` decoded only one level of one-letter escapes, and also accepted a match in the stored text, where a backslash ends a word.

**Fix.** It decodes every escape, and then each string's content again if that is JSON text. In the stored text, it decodes the escapes of
non-ASCII characters, unless the expression names such an escape. An id is also looked up after the escapes that common
encoders write (`AnIdAfterTheEscapeOfCommonPunctuationIsFound`).

**Cost.** An id search in any field makes 11 more index lookups in each part. One whose text has a non-ASCII character scans.

[Another fix](bug-id-after-non-ascii-escape.md) covers the escapes of other characters.

**Test.** The cases from `unicode` to `nested` in `tests/cluster/test_word_search.py`.
