# The Kafka sink counted records twice after `tidemark.ignore` was changed

**How it showed.** Stamped records without ids flowed, and the operator set `tidemark.ignore=earliest,latest`. The task restarted cleanly, and about 120 records counted twice.

**Found by.** A tester, on real processes. The fix of [sink-ids-collide-between-topics](sink-ids-collide-between-topics.md) caused it.

**Cause.** The id was made from the fields that were left after that setting. Even a clean restart delivers saved records again, if a late one before them keeps the offset back.

**Fix.** The id is made from the record as it came. To ignore `id` or `key` would also make another event of the same record, so the connector refuses that setting.

**Test.** `EventRecordsTest.noFieldThatIsIgnoredChangesTheId` and `theFieldsThatNameAnEventCannotBeIgnored`.

**Cost.** A connector that ignores `id` or `key` no longer starts. One that ignores `amount`, `device` or the stamp gives other ids than before. The task can't see what a transform or converter has changed, and the documents now say so.
