# Indented objects without a line feed between them became text

Found by an independent tester (a model) of the clients, with `cat events/*.json`. Every line was stored as text, with a warning, as in `1eb9553`.

**Cause.** `LineReader` needed an object's outer braces on lines of their own. So `},`, `{"a":1,` and an indented opening brace failed too.

**Fix.** `scan_multiline_object` follows the tokens to the object's end. The node tries it on a line that it would otherwise store as text, under the key of a repair, and `insert`
uses it to cut batches, within the line `}{` if need be. A failed scan is not repeated from within, so the time is linear.

An indented brace after text stays text, or every array that a text log prints would become events. `insert` tells the node if its batch follows text.

A property test found two faults of the first version, both in a resumed run after a truncated line: it cut the next object, and it repeated the line.

**Cost.** Such a body is decoded twice and looked up under its former key. `insert` cuts it elsewhere than earlier clients did. A pipe holds a line that may begin an object
until the next one decides. After a malformed object, those that `}{` joins to it are text too.

**Test.** `LineDecoder.ReadsEveryLayoutOfObjectsThatSpanLines`, `NoCutChangesTheRowsOfObjectsThatSpanLines` and `test_indented_objects_need_no_newline_between_them`.
