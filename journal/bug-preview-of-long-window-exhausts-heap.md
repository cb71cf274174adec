# With a long window, a short standstill ran the owners out of memory

**How it showed.** A window of 10 minutes had 7 million events, which had spilled. A hold stopped the frontier for 20 s, and the nodes exited.

**Cause.** The preview read the whole present window again. It could give up only older windows, and could not spill.

**Fix.** A preview spills its pages and ids as any shard does, beyond half of the budget, so provisional results go on. If its files are damaged, it is closed, and another is opened.
The simulator then found that a check could end after the preview had given up its window, which halted the node. Such windows are now left alone (`ManyCopiesTest`).

**Test.** `OwnerMemoryTest.aPreviewSpillsAWindowThatItCannotGiveUp`.

**Cost.** During such a stall, the present window is in the scratch files twice. On a full disk, the preview waits.
