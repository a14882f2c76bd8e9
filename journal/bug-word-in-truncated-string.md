# `--word` missed a word in a truncated JSON string

**Found by** an independent tester (a model) of the word search. A deletion left such a line too.

**Cause.** `decode_embedded_text` needed a string's closing quote, and an array's closing bracket.

**Fix.** It also accepts the end of the text. Any closing quote would then pass for an opening one, as in `msg="expected [" user=CORP\nsmith`, and a
deletion of `smith` would remove that line. So a truncated string must follow a key that begins like a name, or lie in an array of strings that
begins the text, follows a key, or begins with a word. It must have no line feed, and no `key=` after an ellipsis.

**Cost.** One more search in each decoded text.

**Test.** The cases `truncated` and `truncated-id` in `tests/cluster/test_word_search.py`.
