# Records counted twice, or were dead letters too, if a transform or converter changed before their second delivery

**How it showed.** A worker was killed after it had saved 10 records, and before its commit. With a new transform that supplied their ids, 11 records counted 21 times. With another setting of the converter, 10 that counted were dead letters too.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A task can only send or look up the event that its own converters and transforms make. Nothing told it that others had made those records into events before.

**What was tried.** Before each poll was sent, a task committed how far it would send, and a hash of those settings. A task that found another hash failed. With the earlier settings back, 11 of 11 then counted.

**Why it is open.** That was undone, since [a harmless, orderly change failed a healthy sink](orderly-change-of-a-transform-fails-the-sink.md).

The second attempt added the same check to a task that [settles its refusals as it stops](orderly-stop-leaves-saved-records-uncommitted.md). Six orderly changes under load then passed.
But after a change of `tidemark.ignore`, a look-up must wait for a horizon, and a worker gives a task 5 s to stop. The next harmless change failed the sink again. So only the settling was kept.
Without the check, a change of ids at such a time made 34,353 payments count 34,452 times.

No exact fix is left. A task would have to know what the earlier settings made of each uncommitted record, and an offset has 4 KB of notes.

| Other options, on paper | Why not |
|---|---|
| Letters that say "it may have counted" | Up to 5 s of records would be in doubt for good, though the earlier settings settle each of them |
| A digest of the events sent, in place of one of the settings | It must leave out exactly the refused records, or mending a transform for them fails the sink. Their list has no bound |
| Notes that hold the earlier settings, to run them again | Those may have secrets, and their plugins may be gone |
| The hash in `SendLimit` | That bounds times, which the new task can't work out, and never clears. Every change would be refused |

**Test.** `TransformsTest.aRecordCountsOnceThoughATransformChangesBeforeItsSecondDelivery`, which is expected to fail. The converter's case has none.
