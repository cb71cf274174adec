# With a long window, a short standstill ran the owners out of memory

**How it showed.** A window of 10 minutes had 7 million events, which had spilled. A hold stopped the frontier for 20 s, and the nodes exited.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The preview read the whole present window again. It could give up only older windows, and could not spill.

**Fix.** A preview spills its pages and ids as any shard does, beyond half of the budget, so provisional results go on. If its files are damaged, it is closed, and another is opened.
That brought [a halt of its own](check-outlives-preview-window.md). And with ten times the events a node still ran out of memory, at 68 million: a shard turned all that had been delivered into pages before any spill could begin.
Now it takes only a quarter of its share between two reports, and no more while spilling is far behind. 70 million then passed, on one node with 512 MB of heap.

**Test.** `OwnerMemoryTest.aPreviewSpillsAWindowThatItCannotGiveUp` and `eventsWaitAsBytesWhileTheDiskIsBehindWithSpilling`.

**Cost.** During such a stall, the present window is in the scratch files twice. On a full disk, the preview waits.
A partition's pages grow by at most a quarter of its share, or 4 MB, in 100 ms, and its queries wait behind the events that it has not taken.

**Ten times the input, without pauses,** showed [one more bug](waiting-partitions-outgrow-budget.md). With that fixed, one node took 70 million events in a minute, and stayed up through the hold.
