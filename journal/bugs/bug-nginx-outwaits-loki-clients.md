# Behind nginx, Loki's JavaScript clients gave up before a frozen node was left

Found by an independent tester (a model) of the shippers. With one node frozen, pino-loki lost a third of its lines. With one paused for 10 s, winston-loki stored a batch twice.

**Cause.** nginx's timeout for sending was its default of 60 s, and a batch that exceeds the socket's buffer never reaches the timeout for reading. pino-loki gives up
after 30 s. winston-loki gives up after 5 s, and resends the lines with newer ones.

**Fix.** The documented nginx sends for at most 8 s without progress, and winston-loki's documented `timeout` is two minutes. nginx cannot serve the default of 5 s, because
it would have to leave a healthy node that takes 2.5 s.

**Cost.** Existing configurations must change.

**Test.** `test_nginx_leaves_a_node_that_reads_nothing_before_pino_loki_gives_up` and `test_winston_loki_with_the_documented_timeout_waits_for_a_paused_node`.

## An application that exits

A tester of that fix found that pino-loki lost a batch if the application ended within 15 s of sending it to a frozen node, because nginx abandons the request of a client that has gone.
Port 3098 now completes it. The other port does not, since it also carries queries. Test: `test_nginx_repeats_the_batch_of_a_client_that_has_exited`.
