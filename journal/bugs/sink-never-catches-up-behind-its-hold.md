# After an outage longer than the horizon, a Kafka sink with a hold never caught up

**How it showed.** A sink with a hold read 550 records a second without stamps, under a horizon of 60 s. After one pause of 105 s its offsets stayed two horizons behind for good, and every record was a dead letter.

**Found by.** A tester who attacked the fix of [sink-dead-letter-has-a-copy-on-its-way](sink-dead-letter-has-a-copy-on-its-way.md), on real processes. That fix caused it.

**Cause.** The task waited for its own hold. A late record without a stamp is ruled out only when the frontier is a horizon past its `sent`. The hold follows those same records, and so kept the frontier a horizon back.
With 20,000 waiting the task read no further. If a horizon had more records than that, the next that it read were late again. Records that were just ahead could fill it likewise, and stall finals for a horizon.

**Fix.** A record that was not found, and waits only for the frontier, no longer counts towards the 20,000, and is asked for again only after the others. So the task reads on, and its hold follows.
After two horizons, which no hold explains, it counts again, so that a frontier that is stuck does not fill the worker's memory without end.

**Test.** `LateRecordsTest.recordsThatMayBeWaitingForTheTasksOwnHoldDoNotKeepItFromReadingOn`. On real processes the same sink caught up within 21 s.

**Cost.** A task's memory for late records was then bounded by time and no longer by number, [which was a bug too](sink-keeps-late-records-without-limit.md). After an outage it keeps about a horizon's records, and while a frontier is stuck, up to four horizons' late ones (not measured).
Most of them are looked up at least twice, and their offsets wait until the task has caught up, or for up to four horizons.
