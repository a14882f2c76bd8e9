# A valid deletion scope got 409 after a trim and a restart

**Found by** an independent tester (a model) of the clients.

**How it showed.** A dry run was answered while a shard's last entry was unconfirmed. After that entry was trimmed and the first replica had restarted, every request with the scope got 409.

**Cause.** The scope named only the entry's hash, which a replica keeps in memory. [Tail cursors](bug-unconfirmed-tail-cursor.md) had the same bug.

**Fix.** The scope also names the writer session of its last block, as those cursors do.

**Cost.** A byte for each shard in a scope, and about 15 for an unconfirmed one. A scope whose session the log has forgotten still needs a new dry run.

**Test.** `UnconfirmedScope.OutlivesATrimAndARestartUnlessItsBlocksDiffer`.
