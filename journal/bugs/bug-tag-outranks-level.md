# A word in a tag, path or type outranked a line's level

**Found by** an independent tester (a model), on real processes, before the release.

**How it showed.** `<trace:4bf9> ERROR payment failed` had the level `trace`, and `Promise<Error>` had `error`.

**Cause.** The fix for [levels beside punctuation](bug-level-beside-punctuation.md) allowed any combination of many boundaries, and the first word wins.

**Fix.** Beyond Loki's boundaries and colour codes, only the level positions of four layouts count. A word between equal separators counts only if no other is found.

**Options.** Using every new boundary only as a fallback would keep all levels of 0.4.0, including `error` for `|INFO|Shop|recovered from the error`, which was the first bug.

**Cost.** A level beside other punctuation is missed, as in 0.4.0.

**Test.** `IrregularInput.WordWithinATagOrPathIsNoLevel`.
