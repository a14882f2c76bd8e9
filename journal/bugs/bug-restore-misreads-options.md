# Backup and restore commands did something other than what was asked

**Found by** an independent tester (a model) of the operator's tools, the third by reading. That one was shown only in a unit test.

| How it showed | Cause | Fix |
|---|---|---|
| `s3:/bucket` backed up into a local directory | Only `://` marked a URL | Any other location that begins with `s3:` is refused |
| `--restore-backup ""` restored the newest backup | The parser reads an empty value as an absent one | It is refused, as is `--backup ""` |
| A shorter retention in a shard's log could outrank `--restore-retention`, and expire restored lines | The new version followed only the map's, which a rollback can leave behind the logs' | The restore starts from the latest setting of the map and all logs |

**Cost.** A directory whose name begins with `s3:` needs a leading `./`.

**Tests.** `ObjectStore.MisspelledS3UrlIsNoDirectory`, `test_flag_with_an_empty_value_is_refused` and `BackupTest.RestoredRetentionOutranksALogThatIsAheadOfTheMap`.
