# A downgrade after a lost part stops the shard

Found by an independent tester (a model) of upgrades. **It is open, and no fix has been tried yet.**

After `restore-log --allow-data-loss` has given up a part, `1eb9553` opens the directory and stops at that entry. Upgrading again repairs it from the store.
If the store was lost in between, a second `--allow-data-loss` omitted the lines that were acknowledged after the first.

**Cause.** `kReplaceLostPart` is a new entry type within format version 2. The data directory's format should rise before it is saved, so that the old release refuses to start.

**Test.** None, because the tests have no earlier release's binary.
