# A view that was dropped and made again hid the gap from readers that resumed

**Found by** an independent tester of the core, on three real nodes without a fault.

**How it showed.** A reader was away while five alerts became final. Then came `DROP VIEW`, and `CREATE VIEW` with the same name in a second call. The resumed stream gave 200, the new view's alerts and `end`, with no word of the five.

**Cause.** A position names its view, but one that named none of the name's views was taken to lie before the oldest.

**Fix.** `AlertPosition.isInDroppedView` tells such a position. HTTP answers 404, on which `views alerts` exits, and `client.view(name, position)` throws. The Kafka source fails its task, by the view that its offset names.
An id of 0.2.0 names no view, and is refused only if it has a key, since it can't otherwise be told from a plain time.

Refusing every unknown view was rejected. A node that has missed the drop labels a new reader's start with the old view, and that reader has missed nothing. So only positions up to the new view's `since` are refused.
`client.view(name)` still stands for the present view alone, whatever position its `subscribe` is given.

**Test.** `ViewReadersTest.anIdFromBeforeADropIsRefusedAlthoughTheNameIsInUseAgain` and `soIsAPosition`.

**Cost.** A reader that had all alerts of the dropped view is refused too, since nothing is left to tell that by.
