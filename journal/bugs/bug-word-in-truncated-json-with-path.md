# `--word` missed truncated JSON whose first string is a path

**Found by** an independent tester (a model) of recent fixes.

**How it showed.** `--word bob` missed `exec args=["/bin/sh","-c","whoami\nbob`, and `--ambiguous-escapes` left that line without a warning.

**Cause.** Unclosed JSON after other text had to begin with a string that starts like a word, so that the closing quote in `expected "[" from CORP\nbob` opens none.

**Fix.** The string may start with anything but what usually follows a closing quote: white space, `,`, `.`, `:`, `;` or a closing bracket. `./run` is accepted. A
deletion without the flag is unchanged.

**Wrong guess.** The new rule first replaced the old one. Another tester (a model) showed that it took the closing quote of `sep="["/>` for an opening one, and then missed
the JSON text after it. A search now tries both rules.

**Cost.** A value with a backslash is decoded once more. A search can return a line in which another character follows such a closing quote. A first string that is empty, or starts with one of those characters, still counts as plain text.

**Test.** `test_word_after_an_ambiguous_escape_is_found_but_deleted_only_on_request`. For those first strings,
`test_word_is_found_in_truncated_embedded_json_with_any_first_string` is expected to fail. Dots before a letter, as in `.env`, are accepted.
