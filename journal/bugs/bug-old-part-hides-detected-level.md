# A part of 0.1.0 hid a `detected_level` field from filters

**Found by** an independent tester (a model) of the clients.

**How it showed.** After the upgrade, `| detected_level="error"` missed a line with that field and the level `info`, until its part was merged.

**Cause.** A part of format version 1 does not record whether it has such a field. The reader assumed that it has none, and decided the filter from the level index.

**Fix.** It assumes that there may be one. Stored bytes are unchanged.

**Cost.** In such parts, a filter or a grouping on `detected_level` reads the fields instead of the index, until they are merged or expire.

**Test.** `ADetectedLevelFieldPrecedesTheLevelInEveryFormat`.
