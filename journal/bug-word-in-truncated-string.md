# `--word` misses a word in a truncated JSON string

Found by an independent tester (a model) of the word search. **It is open, and no fix has been tried yet.** A deletion leaves such a line too.

**Cause.** `decode_embedded_text` needs a string's closing quote. It could also accept the end of the text.

**Test.** `test_word_is_found_in_a_truncated_string` is expected to fail.
