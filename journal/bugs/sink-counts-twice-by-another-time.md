# After a change to `tidemark.ignore`, the Kafka sink counted a record again by another of its times

**How it showed.** A producer's `sent` was over two horizons fast, and was ignored, so its records were saved by their Kafka timestamps. The field was taken out of the list, and a record was delivered again when that time had come. It counted a second time.

**Found by.** Reading the code, while fixing [sink-dead-letter-counts-after-field-is-read-again](sink-dead-letter-counts-after-field-is-read-again.md). A test on a real cluster then showed it.

**Cause.** Copies count once only if they have the same `sent`, or are stamped within two horizons of each other. The list decides which time is a record's `sent`.

**First fix, since removed.** A task that finds another list in a partition's `SendLimit` notes where the partition ends. A record before that is looked up before it is sent, by each of its times that another list's task may have used and that may lie two horizons before its own. If it is found, it is not sent.
Without the offset, a sink that ignores a useless time would look up every record for ever.

**Cost.** After a change to the list, each poll of the backlog that has such records waits for their look-ups, so also through a stall. [Most are now spared them.](sink-changed-list-look-ups-make-backlog-late.md) A `SendLimit` has a fourth number.

**What it can't do.** If the earlier time has been removed by `keep`, or lost, the record is sent: a useless time such as 0 looks the same, and is the usual reason to ignore one.
Nor does the task wait for a copy on its way, since its record would grow late meanwhile. That copy would have to be held up for about a horizon to count as well.

**Why no fix counts every good record once, while the list may name a time.** Take two histories. In the first, a task with another list sent the record, and the offsets were then reset. In the second, the sink is new.
Kafka has the same records in both, and no notes. The cluster gives the same answers too:
- if `keep` has removed the earlier time, it says `Removed` in both, and has nothing else of that copy;
- if the copy is held up, no node knows of it in either. With a stamp `e` and another time `t` over a horizon later, that copy can be saved until a horizon after `t`, which is over two after `e`. The record's own can only be saved until one after `e`, so the task can't wait to find out.

So a task does the same in both. If it sends the record by its own time, that counts twice in the first. If it does not, a good record fails to count in the second, or counts in the window of a time that it was told not to use.
More notes don't end this, even without a reset: a task that dies just before it sends leaves the same notes as one that dies just after.

**Tried.** What is left is to make dead letters of such records. That was built, and both tests passed. Two more then played the second history, a new sink without any fault, and in both its good record did not count.
That would befall the whole first backlog of a sink that ignores a time older than `keep`, whereas the double count needs a changed list, a redelivery, and a clock that is over a horizon fast or a copy that is held up for as long. So it was not kept.

**Fix.** That proof holds the list's freedom fixed. The list can no longer name `sent`, `earliest`, `latest` or `amount`, so every copy of a record has the same `sent`, and the contract counts those once.
See [event time behind Kafka](../event-time-behind-kafka.md).

**Tests.** In `EventRecordsTest`, `theNameTimeAndAmountOfAnEventCannotBeIgnored` and `aRecordsTimeIsItsStampOrElseItsSentOrElseItsKafkaTimestamp`.
