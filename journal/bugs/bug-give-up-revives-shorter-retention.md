# A give-up revived a shorter retention for good

**Found by** an independent tester (a model) of the core.

**How it showed.** The retention was lengthened while one replica was down. The store and a second disk were lost, and the third machine was given up.
It returned seconds later, but the shorter retention stayed, and deleted new lines.

**Cause.** The restored map outranks the returning one, and the rebuild discarded the setting in the abandoned log.

**Fix.** A local log keeps the latest setting of the chains that it has replaced. A replica in any phase copies it to the map if it is both later and longer.
A later but shorter one is not copied, because nobody has confirmed what it would delete now.

**What no fix can reach.** While the machine is away, no running process or disk has a trace of the change, so lines expire under the earlier value.
Suspending expiry after every give-up would instead fill the disks, and break the upper limit of the retention.

**Cost.** One field in the local log's header.

**Test.** `GivenUpRetention` in `tests/simulation/retention_test.cpp`. `NoLineExpiresWhileTheMachineIsAway` is expected to fail.
