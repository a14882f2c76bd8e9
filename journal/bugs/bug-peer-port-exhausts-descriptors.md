# Silent connections to the peer port took every descriptor

Found by an independent tester (a model) of the operator's tools. With a file limit of 1,024, 1,200 such connections made inserts fail for 10 s.

## Cause

The peer listener accepted every connection, and `DescriptorBudget` did not cover it.

## Fix

It limits the connections that have not sent their hello. At the limit, a new one replaces the oldest if that is 0.5 s old, and is closed otherwise.

## Cost

A continuous flood of the peer port can delay new connections of peers. Established ones are not affected.

## Test

`test_silent_connections_to_the_peer_port_leave_descriptors_for_inserts` in `tests/cluster/test_descriptors.py`.
