# Our own clients could not list sparse pairs

**How it showed.** On a real node, one key had 7 pairs among 7 million events. Over HTTP with `wait=60s`, each [short page](sparse-pairs-never-listed.md) took 8 to 11 s.
But an owner works only 4 s beyond a read's wait. `tidemark pairs` gave its `--wait` to the first page alone, so it failed on the second, and the Java client's `pairs` had none.

**Found by.** Not recorded. It was left after the fix of [sparse-pairs-never-listed](sparse-pairs-never-listed.md).

**Cause.** The wait was taken to be only for a window to become final.

**Fix.** `pairs` gives its wait to every page of a final list, and the Java client's `pairs` can take one.

**Test.** `PairsCommandTest`, which also shows that the command goes on after an empty page.

**Cost.** Nothing. The web page still draws only one page, without a wait, so for such a key it shows the error.
