# A lost cold store could not be given up

Found by an independent tester of the cold store, on real processes.

**Seen.** After a restore without `cold`, as the manual said, old windows were neither final nor incomplete, but 503. The nodes never became `whole`, and a new store got no uploads.

**Cause.** What a node had left to the store counted as present for ever, so nothing computed it again and no loss named it.

**Fix.** A node that starts without `cold` turns those ranges into gaps. Windows are computed again, and a lane's entries are a loss that can be accepted. A store that has them gets them back.

**Tests.** `ColdLossTest.withoutTheSettingWhatWasLeftToTheStoreIsAGap`.

**Cost.** Nodes that all start without `cold` by mistake compute old windows again, as far as their lanes reach.
