# One page of pairs kept every other reader of the partition waiting for minutes

**How it showed.** A key had 10,000 authorizations with one likely pair each, and 900,000 signals that were only possible pairs. After one request for a page, no node gave another key's final for over 90 s.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `PairList` walked over all signals in reach for each authorization. The job could not be stopped, and all reads of a partition shared its worker.
Such a page, and a look-up of one authorization, also held all the key's events in reach at once.

**Fix.** `SignalIndex` finds the signals of each grade without that walk. `KeyJoin` works in slices. A job is checked before each page that it reads (`StepLimit`), and stops if its reader has gone.
One that has looked at half a million events is dropped, and starts again on its token's worker for long reads.

**Test.** `PairListTest.signalsThatAreNoPairAreNotLookedAt`, `CostlyReadsTest.aLongReadHoldsUpNoOtherReaderAndIsStillAnswered` and `aJobStopsWhenItsReaderHasGone`.
`SlicedPairsTest` checks that slices of any size give exactly the pairs of the rule, in order.

**Cost.** A long read does its first steps twice. If a key's stamps all overlap and its pairs are sparse, the time of a page grows with the square of the number of slices, [up to a limit](sparse-pairs-never-listed.md).

**Ten times the input.** With 100,000 authorizations and 9 million signals, and the same heap, the page took about 3 s, and the other key's final came at once.
