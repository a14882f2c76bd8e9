# Late administrative requests destroyed more than was confirmed

**Found by** a model that read the code for the mistake of [the late deletion](bug-late-deletion.md), and reproduced with a
proxy that withholds a command's request.

**How it showed.** A withheld `set-retention 1d` overrode a later `90d`. A withheld `remove-node` removed a node that had been
undrained, or a new node of that name. A withheld `--give-up` or `--allow-data-loss` applied to the next outage. A Loki deletion
at a paused node deleted later lines if its connection stayed open, as it does behind some proxies.

**Cause.** Each request took its meaning from the state at its execution.

**Fix.** The commands first read a `precondition`: the retention's version, the nodes' ids and states, and the number of completed
restores. Every attempt carries it. Restating a retention raises its version. For requests without a precondition or `scope`, a node asks the
kernel when their last byte arrived, and refuses them after 2 s. Deletions use two new peer messages, because replicas of earlier
releases ignored the bound in the old one.

**Rejected.** The map's epoch as the precondition of `restore-log`: the command's own incomplete attempt raises it, so its retry
would lose the consent. A counter of commands in the map: a node of the previous release drops the field when it passes the map on.

**Cost.** One more request for each command. During an upgrade, an upgraded node deletes only once each shard has an upgraded replica.

**Remains.** A request without a precondition or `scope` that a proxy holds *before* forwarding is byte for byte a new request.
It has an expected-to-fail test.

**Test.** `tests/cluster/test_late_administration.py`, and `DeletionUpgrade.OnlyAnUpgradedReplicaRunsTheDeletion`.

**Second fix.** An independent tester (a model) showed that a late `drain` applied after a retry and an `undrain`, because the state was the
same again. Each command on a node now writes a random id into a store key of that node, and the precondition has those ids. That costs one read and
one write a command.

**Third fix.** That tester paused a node just after it had started a deletion without `scope`, so that it read the bounds 15 s later. They must now
arrive within 5 s (`test_node_that_pauses_before_it_has_the_scope_deletes_nothing`).

**Fourth fix.** A withheld `--give-up` applied to the next outage if the first ended with the machine's return, since no restore completed.
The precondition now has each answering process's random id and uptime. The consent applies only if all of those processes still answer, and none
has since had a message from a node that the consent excuses. An absent node can confirm a line only together with another one, so one of them
sees it return, or has restarted. This needs no store and no disk, both of which the second outage may have rolled back.

| Rejected | Why |
|---|---|
| The store's incarnation | Each coordinator's unchecked start changes it, which would refuse commands that are not late. |
| A lifetime for the precondition | Two outages can be ten seconds apart, and the command retries for 15. |
| The logs' positions | A starting replica still catches up during the outage. |

The command now waits 2 s for absent nodes, and gets 409 if any node restarts between its two requests. A node of an earlier release reports no
contacts. Tests: `test_late_consent_does_not_outlive_the_return_of_its_machine`, and the one after it.

**Fifth fix.** A wiped or rolled-back store also loses the command ids, so a withheld `drain` applied after an `undrain` and `restore-log`. A
command on a node is now refused if the map's epoch has changed, if its precondition was read without the store, or if the store's incarnation has
changed and the 4 s of a rollback have passed (`test_late_drain_does_not_apply_after_the_store_has_lost_a_later_command`).

**No fix exists for a deletion without `scope`.** Take two runs. In the first, a client sends the request, a proxy holds it, a line is acknowledged,
and the proxy forwards it. In the second, the line is acknowledged, and then a client sends the same request. The cluster receives the same bytes at the same times.
It must keep the line in the first run and delete it in the second. Only a round trip with the client tells them apart, such as a 307 to a URL with
`scope`. But `curl` without `-L` takes that for success, and would silently delete nothing, and a refusal would end Loki's API.
