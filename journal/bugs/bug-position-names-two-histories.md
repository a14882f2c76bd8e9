# A position can name two histories

**Status.** Open. No fix is possible while a position is one number.

**Found by** a model's review of the guarantees' limits.

**Argument.** Two give-ups, or two restores of one backup, can start from equal bytes without ever meeting. Whatever one may choose, the other may too, so only chance or a clock can
separate their positions. Two histories of n entries in a range of N then overlap with a probability of about 2n / N, and N is at most 2⁶⁴. Likewise a restored cluster cannot know how many
epochs its original has used since the backup, so any reserve can be exceeded, and each reserve uses up the range below 2⁵³.

**What the argument leaves.** A position that carried a random 128-bit id would make the chance negligible. Clients read positions as JSON integers, compare them and send them back, so that
breaks each such program. It was not tried. A wider random offset would lower the chance, but exceed 2⁵³ at once.

**Test.** None for the overlap. `RepeatedGiveUp.PositionOfTheFirstHistoryIsRefused` shows the ordinary case.
