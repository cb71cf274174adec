# Records counted twice, or were dead letters too, if a transform or converter changed before their second delivery

**How it showed.** A worker was killed after it had saved 10 records, and before its commit. With a new transform that supplied their ids, 11 records counted 21 times. With another setting of the converter, 10 that counted were dead letters too.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A task can only send or look up the event that its own converters and transforms make. Nothing told it that others had made those records into events before.

**Fix.** Before it sends a poll, a task commits `SentRecords` in the offset's metadata: how far it will have sent, and a hash of those settings. That goes once the offset has passed them.
A task that finds another hash there fails before it sends anything or writes a letter, and says how to go on.

| Other options, on paper | Why not |
|---|---|
| Letters that say "it may have counted" | Up to 5 s of records would be in doubt for good, though the earlier settings settle each of them |
| The hash in `SendLimit` | That bounds times, which the new task can't work out, and never clears. Every change would be refused |

**Tests.** `TransformsTest.aTransformCanChangeOnlyOnceAllThatWasSentIsCommitted` and `PendingLettersTest.aRecordThatMayCountIsNoLetterOfAnotherConverter`.
On a real worker, the task with the changed converter failed. With the earlier settings back, 11 of 11 counted, with no letter, and the same change was then accepted.

**Cost.** Every poll with an event waits for two round trips to the group's coordinator. Before, that was about four polls a second. The metadata grows by up to 61 bytes.
After such a change finals wait for the operator, even if it was harmless. So a task that stopped at a refusal, for want of a dead-letter topic, can't be given a transform for that record if it had sent others of the same poll.

**What it does not cover.** An earlier version's task leaves no such note, and [setting the offsets](sink-reset-forgets-its-letters.md) removes it.
The hash does not show a plugin's new code, or a converter that fails only now and then under the same settings. Neither was tried.
