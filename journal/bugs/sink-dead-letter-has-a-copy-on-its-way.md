# A dead letter of the Kafka sink counted, because an earlier attempt's copy was still on its way

**How it showed.** One node refused a record as `frontier-passed`, its look-up found nothing, and it became a dead letter. Another node, whose frontier was held, could still save an earlier copy.
So it was with `past-horizon` and a slower clock, and with `in-the-future` and a copy that arrives in its time.

**Found by.** Reading the code, after [unknown-then-not-found-then-counts](unknown-then-not-found-then-counts.md). A test on a real cluster then showed the first case.

**Cause.** The sink took one node's refusal and "not saved so far" for "never".

**Fix.** `LateRecords` asks until the answer rules the record out: the frontier has passed its own stamp, or is over a horizon past its `sent`.
For a record from the future that may take years, so `FutureRecords` sees to it that no copy exists. It reads a node's trusted clock (the new call `READ_LATEST`), and such a record is not sent at all.
One that is ahead by so little that an earlier attempt may have sent it, by another node's clock, is looked up like a late one. Waiting for its time and then sending it would not do: a producer with a fast clock would hold the whole partition back by that much.

**Test.** `aLateRecordIsNoDeadLetterIfAnEarlierCopyArrivesAfterItsLookUp`, `aDeadLetterFromTheFutureHasNeverBeenSent` and `aRecordThatIsJustAheadIsADeadLetterOnlyOnceTheFrontierHasPassedIt`, and two in `LateRecordsTest`.

**Cost.** Such a dead letter and its offset wait for every lane's frontier, so for `grace` and for all holds: up to a horizon. One from the future without a stamp may wait two horizons more.
With 20,000 of them waiting the task took no more records, which was [a bug of its own](sink-never-catches-up-behind-its-hold.md). A task with fresh stamped records waits for a clock reading up to four times a second (not measured).
Records that the sink finds to be in the future are in no node's count of refusals, and are called `in-the-future` even if they are also too uncertain or have a bad name.
