# A timestamp that was an object gave no warning

A lead of an independent tester (a model). A line with `"timestamp":{"seconds":1799375856}` silently got its arrival time.

**Cause.** Only a leaf was a candidate for the timestamp.

**Fix.** A line without a candidate gets a warning if it has an object under a name that ends in `stamp`.

**Cost.** One more pass over the fields of a line without a timestamp.

**Test.** `LineDecoder.WarnsAboutATimestampThatIsAnObject`.
