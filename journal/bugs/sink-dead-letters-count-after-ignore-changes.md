# Dead letters of the Kafka sink counted after `tidemark.ignore` was changed, as they advised

**How it showed.** 50 records with a field `till` became dead letters. The operator listed it in `tidemark.ignore`, and the task restarted cleanly. All 50 then counted.

**Found by.** A tester who attacked the fix of [sink-counts-twice-after-ignore-changes](sink-counts-twice-after-ignore-changes.md), on real processes.

**Cause.** A late record had kept the offset back, so they were delivered again, and judged by the new setting. Only refusals for being in the future were noted, and by a time that the setting can change.

**Fix.** Every refusal goes into the partition's note before its dead letter, and a note knows its records only by what Kafka says of them. So no task sends them again.
For the reverse, a record whose only fault is an unknown field is looked up before it is a dead letter. [That was not enough](sink-dead-letter-counts-after-field-is-read-again.md).
Without a dead-letter topic nothing is noted, so that the record which stopped the task counts once the setting is right.

**Tests.** `deadLettersDoNotCountWhenTheyAreDeliveredAgainWithMoreFieldsIgnored`, `aRecordThatCountsIsNoDeadLetterWhenItsUnknownFieldIsNoLongerIgnored` and `aRecordThatStoppedTheTaskCountsOnceItsFieldIsIgnored`.

**Cost.** Each poll with any refusal waits for two round trips to the group's coordinator. A dead letter for an unknown field waits for a look-up, so also through a stall.
A noted record that is delivered again may be called `refused-before` where it was `in-the-future`, and its offset waits until it is ruled out, which without a stamp takes a horizon.
Many refusals fill the note's filter, and saved records that are delivered again are then looked up, not sent. The time in a note is now the latest Kafka timestamp.
