# `--word` missed a word beside Hangul or a prolonged sound mark

Found by an independent tester (a model) of the fix in [bug-word-matches-part-of-word.md](bug-word-matches-part-of-word.md).
A query and a deletion missed `alice` in `alice님이` and in `ユーザーalice`.

## Cause

That fix let every letter continue a word, except those of four listed scripts. Hangul was not listed, and U+30FC belongs to
no script. Lao, Khmer, Arabic prefixes and the variation selector of an emoji had the same effect.

## Fix

The list is inverted. The character at the word's edge selects a class of letters, and only those, digits and `_` continue it.
The alphabets with letter case share one class. Han, Katakana, Hiragana, Hangul and Thai each have their own.

## Cost

A Hangul or Han word that letters of its own script follow is still no whole word, since `김민` must not delete `김민수`.

## Test

`test_query_and_deletion_match_exactly_the_whole_word` in `tests/cluster/test_word_search.py`.
