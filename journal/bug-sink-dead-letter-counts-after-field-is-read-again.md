# A saved record may become a dead letter after a field is taken out of `tidemark.ignore` (open)

**How it shows.** A record with a bad `earliest` is saved while that field is ignored. The operator takes it out of the list, and the record is delivered again. It is now a `malformed` dead letter, though it counts. That breaks P101.
So it is for the other fields of an event. For a field that no event has, it takes a copy that is held up until after the look-up.

**Found by.** Reading the code, while fixing [sink-dead-letters-count-after-ignore-changes](bug-sink-dead-letters-count-after-ignore-changes.md). A test on a real cluster shows it.

**Cause.** Notes record refusals, and not what was sent. A look-up needs the event's `sent`, which depends on the fields that were ignored then.

**Why it is open.** A task would need the earlier list, and the offset up to which it was used. To judge the whole backlog by that list would refuse records that the new one is meant to let in. To note the offset takes a commit before every poll.

**Test.** `TasksTest.aRecordThatCountsIsNoDeadLetterWhenItsStampIsNoLongerIgnored`, which is expected to fail.
