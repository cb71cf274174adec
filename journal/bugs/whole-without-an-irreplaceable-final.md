# A node was `whole` while one of its finals gave 503

**Found by.** An independent tester of the cold store, beside [returned-object-loses-to-a-poorer-window](returned-object-loses-to-a-poorer-window.md).

**How it showed.** An accepted loss had taken a final's entries from the lanes, and its object in the store went missing. Reads gave 503, and all nodes said `whole`.

**Cause.** An owner excused a window that can't be computed once all members had said that they lack it. That dates from when a loss left such windows unanswered for good.
Now a record calls every window incomplete that no archive has, so any other gap is a real lack.

**Fix.** No gap in an archive is excused (`Archives.lacking`).

**Cost.** If the last copy is gone, its owners are not `whole` until an operator accepts that.

**Test.** `HarmedColdStoreTest.anOwnerIsNotWholeWithoutAFinalThatOnlyTheStoreHad`. `HistoryTest` and `LostEntriesInFeedsTest` had asserted the excuse, and now assert that just those windows are lacking.

## A second cause

The rerun on real processes found another. Just after a restart, a node was `whole`, and gave 503 for three stored windows: "This node's cluster has not been confirmed yet".
A node begins to use the store at a tick that comes once a second, and could be whole before it. It now is not, if it has left anything to the store (`ColdSync.doubt`). That can cost a restart up to a second more.

**Test.** `HarmedColdStoreTest.aRestartedOwnerGivesStoredFinalsAsSoonAsItIsWhole`.

A store that is merely down still leaves a node `whole`, since nothing is lost. `cold.problems` says so.

## A second reading

On real processes, an independent tester saw that no node was `whole` while such windows were away, and that each named them. Nodes that had left history to a store were whole after a restart, though it was slow or failed every call.

`LostEntriesInFeedsTest` is as strict as before: it names the exact range where it had asked for silence. `HistoryTest` looks only within the lost range, but so did the method that it had called.
