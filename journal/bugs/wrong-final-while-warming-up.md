# An owner that was catching up gave wrong finals for windows that its own archive had

**How it showed.** A final of 100 cents read 200 for a moment, for one key or in a window's listing. It took an owner that started again without its ids
(after damage to its last two horizons of archive, or as a stand-in that was paused or restarted), and an event that had been sent twice.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Such an owner is fed the two horizons before its first window only for their ids. It has not seen the copies before those, so it counts resends.
Where the archive had such a window, the query was let in. `KeyAnswers` and `WindowAnswers` then turned to the archive only if the owner had
finished the window again. Between the window's end and that moment they gave its running totals, and called them final.

**Fix.** `PartitionState.isExactFor` is the one rule for whether what an owner holds of a window may go into an answer. A window for which it is not exact is read from the
archive, however far the frontier has come. If the archive lacks it, the reader is sent to another owner, as before.

A preview has no archive, so it no longer takes notice when its feed leaves events out. Before, it then looked for its windows in the archive, and failed.

**Tests.** `WarmUpAnswersTest`, and `PreviewAnswersTest.aPreviewWhoseFeedLeavesEventsOutGoesOnWithoutAnArchive`.
The simulation now questions owners that are catching up, and the bug is kept as the plant `warm-up-totals-called-final`. With the old test put back, 11 of the first 30 seeds that have the sequence
`OWNERS_START_OVER` found it. With damage at random places and times instead, none of 60 did.

The owner on columns keeps no totals for such a window, and puts it aside as soon as it closes. That is a second guard: with only the old test put back, neither the story nor the search found anything.
So the plant now weakens both, and `WarmUpAnswersTest` is its story.

**Cost.** Nothing.
