# Provisional lists silently lacked keys when a window's totals did not fit

**How it showed.** It came with the fix of [totals-never-spill](totals-never-spill.md). A read of a whole open window, or a provisional stream, had only the keys that came before the totals ran out of room, and nothing said so.

**Found by.** Not recorded. It came with the fix of [totals-never-spill](totals-never-spill.md).

**Cause.** Both were made from the running totals. Only a read of one key knew that those may lack keys.

**Fix.** Both are counted from the pages then, as a long read (`RecountedWindows`). A stream of named keys that all have totals is served as before.
A list that would be over a sixteenth of the budget, or 4 MB if that is more, is refused with `unavailable` and the reason.

**Tests.** `OwnerMemoryTest.listsOfAnOpenWindowHaveTheKeysForWhichItsTotalsHadNoRoom` and `aListOfAnOpenWindowThatWouldNotFitIsRefused`.

**Cost.** Only while an open window lacks keys. That partition's provisional results then come at most four times a second, and repeat keys that have not changed.
If the list is refused, or takes longer than a poll waits, a stream gets no provisional results from that partition, and is not told why. Its finals come as before.
