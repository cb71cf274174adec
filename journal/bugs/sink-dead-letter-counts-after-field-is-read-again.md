# A saved record became a dead letter after a field was taken out of `tidemark.ignore`

**How it showed.** A record with a bad `earliest` is saved while that field is ignored. The operator takes it out of the list, and the record is delivered again. It is now a `malformed` dead letter, though it counts. That broke P101.
So it is for the other fields of an event. For a field that no event has, it takes a copy that is held up until after the look-up.
A record that was now too late, too early or too uncertain fared the same, and so did one whose only good time was added to the list.

**Found by.** Reading the code, while fixing [sink-dead-letters-count-after-ignore-changes](sink-dead-letters-count-after-ignore-changes.md). A test on a real cluster showed it.

**Cause.** Notes recorded refusals, and not what was sent. A look-up needs the event's `sent`, which depends on the fields that were ignored then.

**Fix.** A dead letter waits until every copy that any task may have sent is ruled out. The earlier list is not needed for that: no list changes key, kind or id, and all lists together leave only four choices of times (`EventRecords.underAnyList`).
Before a task sends, it commits a `SendLimit` with the partition's offset: up to what time it may send, a hash of its list, and up to what time tasks with other lists might.
Each choice within the earlier tasks' limit is looked up once. One within the limit of other lists is looked up until it can't be saved any more. What is sent is judged by the present list alone.

**Tests.** `aRecordThatCountsIsNoDeadLetterWhenItsStampIsNoLongerIgnored`, `recordsThatCountAreNoDeadLettersWhateverTheyAreNowRefusedFor`, `aRecordThatCountsIsNoDeadLetterWhenItsOnlyGoodTimeIsIgnored`
and `aRecordIsNoDeadLetterIfACopyWithoutItsFieldArrivesAfterItsLookUp`. `ChangedIgnoreTest` has a real broker and worker.

**Cost.** After a change to the list, dead letters and their offsets may wait until the frontier is two horizons past it. A refused record from before a task's start takes up to four look-ups, and each refused record is parsed up to four times more.
A malformed record waits for the task's first reading of a clock. The limit takes [more commits](sink-copy-follows-dead-letter-after-clock-step.md).

**What it can't do.** Resetting the offsets removes the limit. Saved copies are still found then, but one that is on its way under another list is not waited for. Nor does the task see what a transform has changed.

**Since then** the list [can no longer name a time](../event-time-behind-kafka.md), and the code and tests for a record with several times are gone.
