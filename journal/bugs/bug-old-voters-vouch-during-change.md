# Two voters of an unfinished replica change vouched for an old disk

**Found by** the simulator, at seed 11556 of a draft of 0.5.0. Release 0.4.0 has the same rule.

**How it showed.** A replica was moving from B to D. A completed the change, and A and D acknowledged three blocks that B and C never saw. Then A's disk and the store
went back to the middle of the change while D was down. A started, and C answered a fresh query without those blocks.

**Cause.** The start rule took two current voters as evidence, because one of any two has each acknowledged entry. While a change awaits its completing entry, the voters are the
old set, but the new set may have completed the change since, and its quorums need not meet two old voters. Reads already probed only a member of both sets.

**Fix.** `StartVerifier::has_current_quorum` needs two current peers in each of the two sets.

**Cost.** A replica that restarts in the milliseconds between the two entries, while the incoming one is down, needs the store's evidence or waits.

**Test.** `Counterexample.TwoVotersOfAnUnfinishedChangeDoNotVouchForAnOldDisk`.
