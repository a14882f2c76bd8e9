# Two runs under one key disagreed whether a first line was an array

Found by an independent tester (a model) of the clients. A pipe began with an array and continued with text. Only one run paused after that line, and
all lines were stored twice.

**Cause.** A pause makes the line an array, and text after it makes it text. Only a printed key repeated that decision.

**Fix.** The first line's checksum in the `BatchLog` shows the earlier decision. If it is that of the first element, the run flushes at the end of the
line. If it is that of the text, the run does not flush. A pause within the first line can still differ if text follows on that line.

**Cost.** None.

**Test.** `test_two_runs_with_one_key_agree_whether_the_first_line_is_an_array`.
