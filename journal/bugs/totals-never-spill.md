# With short windows, one batch ran every node out of memory, at every start

**How it showed.** With `window=10ms`, one batch had 65,536 keys, each with a stamp of 500 ms. All three nodes exited.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each event made a row of totals in each of the 51 windows that it touched. Rows counted against the budget, but nothing could free them.

**Fix.** Totals may take half of the budget. Beyond that a window takes no more keys. When it closes, `WindowRecount` counts it from its pages, in as many ranges of keys as it takes.
The frontier that answers go by stays before the end of such a window until it is final, so its totals never pass for final ones. The next such window is counted only once few finals wait to be stored.

**Test.** `OwnerMemoryTest.wideStampsOfManyKeysInShortWindowsStayWithinTheBudget` and `SlicedCountTest`.

**Cost.** Only where totals outgrow their share: the window is slower, and its totals are final no sooner than its pairs. Its provisional lists [at first lacked the later keys](provisional-list-lacks-keys.md). On a full disk, that node's finals of such windows wait.

**Ten times the input.** One node with the same heap took 655,360 such keys, with `grace=30s`. It stayed up, and the window was final and right 80 s after its stamps.

**What was left.** One window's finals were [still one array on the heap](finals-of-one-window-exhaust-heap.md), which has since been fixed.
