# SIGHUP killed a process that was starting

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** Nodes and coordinators installed the handler only after they had read their configuration, keys and data directory, which a slow disk prolongs without limit.

**Fix.** Both block the signal at the start of `main`, and receive it once the handler exists. Ignoring it instead would miss a token that is revoked just after the file was read.

**What remains.** The dynamic loader runs before `main`, and there the signal has its default action. On an overloaded host the median window fell only from 53 to 33 ms. The process has opened none of its files by then,
and the systemd unit starts it again. A launcher that blocks the signal, such as `env --block-signal=HUP`, covers the loader too.

**Cost.** None.

**Test.** `test_reload_signal_during_the_start_is_deferred`.
