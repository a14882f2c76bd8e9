# `query --since TIME --step` evaluated at shifted times

**Found by** an independent tester (a model) of the clients. A count gave 1,997 of 2,000 lines, and differed from run to run.

**Cause.** The client sent every `--since` as a duration on its own clock, which the node subtracted from its own, later one.

**Fix.** A timestamp is sent as `start`. Only a duration counts from the node's clock.

**Cost.** None.

**Test.** `test_steps_of_the_command_begin_at_an_absolute_since`.
