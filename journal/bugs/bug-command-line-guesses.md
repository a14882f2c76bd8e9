# Three mistakes on the command line lost lines

**Found by** an independent tester (a model) of the command line.

| How it showed | Cause | Fix |
|---|---|---|
| `insert --service= a.log b.log` skipped a file, and `admin delete --tenant= --dry-run --yes` ran a deletion. | CLI11 reads `--flag=` as `--flag`, which takes the next argument. | Every command refuses such an argument, and an empty `--token-file` or `--idempotency-key`. |
| `admin delete --since 1.5` or `--since -7` deleted from 1970 on. | Only a text of digits counted as a duration without its unit. | Any number but 0 that would be a time before 2001 is refused. |
| `admin set-retention --tenant staging` shortened the retention of all tenants. | Every client command has the flag. | `set-retention` and `backup` refuse it. `WINTRAIL_TENANT` is still ignored there, so the question says that it applies to all tenants. |

**Wrong guess.** The first fix passed on an empty value. A tester showed that `node --token-file=` then overrode the configuration file, and ran without authentication.

**Cost.** A time before 2001 must be written as a date.

**Test.** `LogSearchTest.TimeFlagTakesDurationsAndTimestamps`, and `test_flag_with_an_empty_value_is_refused` and `test_commands_for_all_tenants_refuse_a_tenant` in `tests/cluster/test_cli.py`.
