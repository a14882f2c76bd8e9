# `--word` matched parts of non-ASCII words

Found by an independent tester (a model) of the clients. `admin delete --word José` also deleted `Joséphine`.

## Cause

The client added no boundary at a non-ASCII edge, and RE2's `\b` takes every non-ASCII letter for a separator.

## Fix

The expression requires a neighbour that is no Unicode letter, digit, mark or underscore. Some scripts
[end a word of another](bug-word-beside-other-script.md). The `\b` stays, so ids keep their index.

## Cost

A Han word inside unspaced text is no longer a whole word; `|=` finds it.

## Test

`tests/cluster/test_word_search.py`.
