# Garbled reads made a node replace stored windows by poorer ones

It took a cold store whose bytes were harmed on their way, and `incomplete` windows whose entries an accepted loss had taken. Those windows lost events for good. No `final` result was wrong.

**Found by.** `./tidemark simulate --seeds 8 --cold` at ffd1ad5ef, which breaks `SURVIVING_EVENTS_KEPT`. The bug is older, and new timing had reached it.

**How it showed.**

| Time, s | |
|---|---|
| 34.7, 46.1 | Two losses are accepted. The window at 26 s is incomplete, and three lanes have lost all their holders |
| 48.4 | The store has that window, with all the events that had survived |
| 92.1 to 92.8 | A quarter of the store's reads give wrong bytes. Nothing in it is harmed |
| 95.9 | Node 2 takes the windows from 24 s on for lost, and computes them from the lanes |
| 102.9 | It uploads them in place of the sound ones |
| 107.7 | It answers with 37 events, of the 53 that had survived |

**Cause.** `ColdStore.unlessDamaged` called an object damaged after three bad reads, whatever they gave. One object in 64 met that fate, and a page of the index stands for all that is below it.
A wrong verdict usually costs only work, since a final window comes out the same. An incomplete one does not. The record of a loss asks the same method what the store has lost, so it could have given up sound entries too.

**A wrong guess.** The message says `settled=FINAL`, so we first looked for a wrong final, in that day's changes to the record. With `stage=PROVISIONAL` that means `incomplete`.

**Fix.** An object is damaged only once three reads have given the very same wrong bytes, or have found it missing. After twelve bad reads without that, the store counts as failing, which proves nothing, and the job is tried again.
Manifests were already judged that way. The seed at that commit passes with only this change, and no node reports a loss in it.

**What is left.** An object that is really gone for a while, or always reads wrong in the same way, is still computed again. If it comes back after that, the poorer incomplete window stays.

**Cost.** Up to nine more requests for an object that keeps reading differently.

**Tests.** `HarmedColdStoreTest.garbledReadsDoNotReplaceAnIncompleteWindowWhoseEntriesAreLost`, in which all three owners lost the event before, and `ColdLossTest.objectsThatAreOnlyHarmedOnTheirWayDoNotCountAsLost`.

**A second reading.** An independent tester showed what is left on three real nodes, three times, and once with 0.4.0. A second loss had taken the entries of an incomplete window, whose sum was 1,200.
With the objects of its archive moved away, all owners answered 0 within seconds. That stayed after the objects were put back, and after a restart. With the objects left in place it stayed 1,200.
`AcceptedLosses.onlyInArchives` protects only final windows. One of those gave 503 while its object was away, and was right after the restart. Garbled reads were judged only by reading, which found no fault.
