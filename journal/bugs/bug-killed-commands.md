# Killing every administrative command at each of its steps

**Found by** reading the commands for the mistakes of the interrupted restores, and confirmed by the tests below.

`tests/simulation/interrupted_command_test.cpp` cancels the real handlers of 15 commands, or kills their gateway, at each moment at which the gateway sends anything. It repeats the command, and compares the settings and
the lines with those of an uninterrupted run. It found no difference. `tests/cluster/test_killed_commands.py` kills the client before each change of a directory, and for commands that use the cluster, before each send.
The simulator's cases have no fault besides the kill. `cluster up` and `resume-collection` are in neither test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The repetition of a killed `cluster init` refused its directory as not empty. | Nothing told its files from an operator's. | A creation first writes `cluster.toml.tmp`, which its last step renames. While only that exists, `init` and `up` remove the files that they write, and no others. | `test_configuration_command[init]` |
| A node got `gateway_only` from an earlier, killed `add-node`. | Every process kept the keys of an existing file. | Only a coordinator does. | `test_added_node_keeps_no_setting_of_an_interrupted_addition` |
| A killed `bootstrap --repeat` could not be repeated. | See [its file](bug-repeated-bootstrap-reuses-positions.md). | | |
| `replace-coordinator` accepted the address of another coordinator, which an independent tester (a model) noticed. | No check. | It refuses that. | `test_coordinator_is_not_moved_to_the_address_of_another` |

Building the configuration beside its directory and renaming it was rejected: the directory may be a mount point, and a killed run would leave keys in a place that nobody knows.

A command that is killed after its last step has succeeded. So a repeated `add-node` then adds further nodes, and `init` and `bootstrap` refuse.

**Cost.** One more sync of the directory.
