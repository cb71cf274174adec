# After the clocks step back, a held-up copy may follow the Kafka sink's dead letter (open)

**How it shows.** A task sends a record, and the copy is held up on its way. The nodes' clocks step back. The next task asks only nodes that have been restarted or were not asked before, finds the record far ahead,
looks it up, and makes an `in-the-future` dead letter. The copy arrives once the clocks have reached its time again, and counts. That breaks P101.

**Found by.** Reading the code, while fixing [sink-dead-letters-counted-after-clocks-step-back](bug-sink-dead-letters-counted-after-clocks-step-back.md). A test on a real cluster shows it.

**Cause.** Only a node's process remembers the latest time that it has given. So "far ahead of every reading" does not prove that no task has sent the record.

**Why it is open.** If every record from the future waited until it was ruled out, one fast producer could fill the task. The other way is to store the latest reading with every partition's committed offset before it is used,
up to four times a second. That has not been tried.

**Test.** `TasksTest.aDeadLetterDoesNotCountWhenACopyFromBeforeTheClockSteppedBackFollowsIt`, which is expected to fail.
