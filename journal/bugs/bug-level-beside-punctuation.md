# A level beside punctuation or a colour code was missed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The default layouts of NLog, Laravel and Celery, coloured levels and `SEVERE` gave no level. Their info lines that mention an error got `error`.

**Cause.** The detection had Loki's few word boundaries.

**Fix.** Colour codes delimit a word, and the level positions of those layouts count. The first fix was [too broad](bug-tag-outranks-level.md).

**Options.** Accepting every boundary would make an error of each line with `/var/log/error.log` or `cache:error`.

**Cost.** One more prefix in the vector scan. Pushed lines in these layouts get a level where Loki finds none.

**Tests.** `IrregularInput.LevelMayAdjoinPunctuationOrAColorCode` and `ErrorSeverityIsTheLevelOnlyOfPostgresql`.
