# Records counted twice, or were dead letters too, if a transform or converter changed before their second delivery

**How it showed.** A worker was killed after it had saved 10 records, and before its commit. With a new transform that supplied their ids, 11 records counted 21 times. With another setting of the converter, 10 that counted were dead letters too.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A task can only send or look up the event that its own converters and transforms make. Nothing told it that others had made those records into events before.

**What was tried.** Before each poll was sent, a task committed how far it would send, and a hash of those settings. A task that found another hash failed. With the earlier settings back, 11 of 11 then counted.

**Why it is open.** That was undone, since [a harmless, orderly change failed a healthy sink](orderly-change-of-a-transform-fails-the-sink.md). Settling all look-ups and letters before a task's last commit might mend that, and was not tried.

| Other options, on paper | Why not |
|---|---|
| Letters that say "it may have counted" | Up to 5 s of records would be in doubt for good, though the earlier settings settle each of them |
| The hash in `SendLimit` | That bounds times, which the new task can't work out, and never clears. Every change would be refused |

**Test.** `TransformsTest.aRecordCountsOnceThoughATransformChangesBeforeItsSecondDelivery`, which is expected to fail. The converter's case has none.
