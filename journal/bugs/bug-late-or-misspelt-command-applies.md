# A delayed or misspelt administrative request took effect

**Found by** independent testers (models), on real processes.

**How it showed.** A proxy held `set-retention?retention=5s&confirm=true`. It arrived after a later 90d, and lines expired. A request with `dryrun=true`,
and `set-quota` with `dry_run=true`, were executed.

**Cause.** The precondition was optional, and only deletions checked the names of their parameters.

**Fix.** A change of the retention that needs `confirm` needs a precondition, and so does `restore-log` with any of its flags. `make_command_route` gives each
command a list of parameters, and refuses any other, a repeated or empty one, and a body. `curl -d dry_run=true` sends a body, which was ignored too.

**Options.** A late lengthening only keeps lines, and counts as a shortening once a longer value has been set, so it needs no precondition. Commands
on nodes keep an optional one: they move replicas, and lose no line.

**Cost.** A script that shortens a retention or gives something up needs one more request. The command line already sent it.

**Tests.** `tests/cluster/test_command_parameters.py`.
