# An event's date was taken for a Unix time, or was unreadable

**Found by** an independent tester (a model), on real processes.

**How it showed.** `"timestamp":"202701101000"` became a time in 1976, with no warning. Dates of mail, of PostgreSQL and of the `date` command were unreadable with `EST`, `CET`
or `PM`, although the manual lists those formats.

**Cause.** Only flags and deletions checked for a date without separators. The parser knew no zone name but UTC and GMT.

**Fix.** Such digits are an unreadable timestamp, which is kept as a field with a warning. Zone names are replaced by their offsets, except those of several zones, such as
`IST` and `CST`. The layouts of `date` in English locales are read.

**Options.** Reading the digits as a date would be a guess, because several layouts have the same length.

**Cost.** Two comparisons for each event.

**Tests.** `IrregularInput.DateWithoutSeparatorsIsNoUnixTime` and `DateMayNameItsZoneOrHaveTwelveHours`.
