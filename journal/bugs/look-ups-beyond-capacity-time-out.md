# Look-ups beyond an owner's capacity failed only when their time was up

No answer was wrong.

**Found by.** The author of [the shared search](old-look-ups-fail-together.md).

**How it showed.** With 1,024 look-ups of old events open and a `wait` of 1 s, 15% failed after 5 s. With 4,096, 58% did.

**Cause.** An owner queued up to 20,000 queries, however few it could answer in time.

**Fix.** Each look-up that is answered shows how many fit in 2 s, by its place in the queue and its time there. Beyond that number, or 256 if that is more, a token's next one is refused at once (`OpenSearches`). The reader asks another owner within its budget, and otherwise fails. With over 2 s of its `wait` left, it asks again twice a second.

A bound on the age of the oldest, as fresh reads have, was not built: readers that ask again at once would refill the whole queue whenever it had drained.

On three real nodes, with a `wait` of 1 s, 324 were then found in a second with 1,024 open, and 358 with 4,096. Those readers ask again at once, so the rest failed by the ten thousand; how many of those had waited was not counted. With a `wait` of 30 s, none of 1,024 failed.

**What is left.** Nothing is remembered once none is open, so the first burst is taken whole, and its tail may still run out of time.

**Tests.** `SharedSearchTest.lookUpsBeyondWhatIsAnsweredInTimeAreRefusedAtOnce`, and `BusyLookUpsTest` for the reader.

**A second reading** looked for refusals below the capacity. With up to 2,000 look-ups open for one merchant and a `wait` of 1 s, none of 60,000 was refused or failed, on idle cores or on starved ones. So no refusal was seen on real processes either.
