# Old disks name objects that have been deleted

**Status.** Open. No fix is possible. Reads fail and name the lost object; none is wrong.

**Found by** the simulator.

**Argument.** An object is deleted only once every node's fsynced log calls it obsolete, so a log names it again only if every log that knew is lost or rejected. When the collector decides,
a run in which a snapshot will return equals one in which no snapshot exists. In the second, the retention and DEL2 require that the object goes. So it goes in the first too, and its bytes
exist nowhere afterwards. The same holds after `resume-collection`, which is the operator's statement that no other disk will return.

**Rejected.** A grace period only moves the boundary: any snapshot that is older has the same outcome. It also delays each deletion's completion by that period, and a bucket's
versioning already offers that trade.

**What the argument leaves.** The rows of an expired object were due to go. Those of a rewritten one may survive in its successor, an object that the old log does not name. That object stays,
but nothing adopts it: the old log lacks the deletion that explains the difference.

**Test.** `GuaranteeLimits.TieredLineOutlivesOldDisksAfterItsObjectWasRewritten` is expected to fail.
