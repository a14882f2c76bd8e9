# A deletion failed a tail's history with 503

**Found by** an independent tester (a model) of queries.

**How it showed.** `history=5000` got "lines were deleted while the query read them" beside deletions.

**Cause.** A history of several pages took no lease on its snapshots, and could restart only within its first page.

**Fix.** It restarts under a lease, since none of it has been sent.

**Cost.** Such a history is read twice.

**Test.** `NoMomentOfADeletionFailsATailsHistory`.
