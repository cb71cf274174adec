# Suspects: what an owner holds, and its answers in unusual states

| What was suspected | Verdict | Evidence |
|---|---|---|
| A long horizon halts every owner for good, with very short windows or billions of events | Fixed | [long-horizon-halts-partition](../bugs/long-horizon-halts-partition.md) |
| The slots of pages, and what the heap keeps of spilled ids, are outside `memory_mb` | Fixed for stored windows | The same file |
| The table of ids overflows an `int` | Dismissed | It is 512 tables, and one would need over 700 million slots on the heap, so 4 TB in all. On the disk its counts are `long`s |
| Very many open windows, under `grace` or a hold, exhaust the heap | Fixed | [many-open-windows-exhaust-heap](../bugs/many-open-windows-exhaust-heap.md) |
| A `within` of thousands of windows keeps them all on the heap | Fixed | [long-reach-exhausts-heap](../bugs/long-reach-exhausts-heap.md) |
| One partition's finals of one window are one array, and a read of them is not charged | Fixed | [finals-of-one-window-exhaust-heap](../bugs/finals-of-one-window-exhaust-heap.md) |
| Finals of over 128 MB in one partition and window end every unfiltered subscription | Open | The same cause and file. The subscriber is told why |
| Provisional lists of a window whose keys don't fit silently lack keys | Fixed | [provisional-list-lacks-keys](../bugs/provisional-list-lacks-keys.md) |
| A snapshot's digest keeps a set of all of a window's repeats | Fixed | [digest-holds-all-repeats](../bugs/digest-holds-all-repeats.md) |
| A preview stalls when a shard ignores damage to a window that has just expired | Fixed | [preview-waits-for-damaged-page](../bugs/preview-waits-for-damaged-page.md) |
| An open window is encoded in one turn of its partition's loop | Dismissed | It is a pause, and changes no answer. A snapshot copies no event on the loop, only the list of pages. A read encodes the totals, which are held to the partition's share of half the budget. In `OwnerBenchmark`, a window of 200,000 events took 2 to 6 ms |
| The guard in `Deduplicator.thin` has no test, and may be wrong or needless | Dismissed | It is needed when a preview gives up a window during the read. `ManyCopiesTest.aCopyThatWasGivenUpWhileItWasReadStandsInForNoOther` passes, and fails without it |
| `ShardHandle.withdraw` has no test, and may leave queries behind or drop others | Dismissed | `OwnerMemoryTest.queriesThatAreWithdrawnDoNotWaitBehindAShardThatHasPaused` passes, and fails if it leaves them queued |
| A read of a whole window gives wrong final totals while an owner warms up | Already fixed | [wrong-totals-for-a-whole-window](../bugs/wrong-totals-for-a-whole-window.md) |
| A read of a hot key's open window needs several times the memory of its final count | Already fixed | [hot-window-exhausts-heap](../bugs/hot-window-exhausts-heap.md). A reader polled such a window of 40 million events on 512 MB of heap |
| A preview halts its node when its feed leaves events out | Already fixed | [wrong-final-while-warming-up](../bugs/wrong-final-while-warming-up.md) |
| Marks of forgotten copies from two lives of one author can mix | Already fixed | [forgotten-marks-of-two-starts](../bugs/forgotten-marks-of-two-starts.md) |
| `reference/results.py` lists only the windows of a stamp's two ends | Dismissed | Its window is a constant of 1 s, and a stamp is at most 500 ms wide with the settings that it states, so none touches a third window |
| A look-up without `sent` gives an older event of a reused id, though a newer one has been saved | Dismissed | [The contract](../../docs/CONTRACT.md) promises the newest copy that the owner has, and the answer is true of that event |
| Parking moves an owner's frontier back, so what it called final reads as provisional again | Fixed | [parking-takes-finals-back](../bugs/parking-takes-finals-back.md) |
| Counting a window whose keys don't fit takes time that grows with their square | Already fixed, by reading | `KeyRanges` deals the events out by key first, and `KeyRangesTest` counts the reads. While the disk refuses the piles, each round still reads the whole window |
