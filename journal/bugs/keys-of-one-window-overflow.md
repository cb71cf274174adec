# With a large heap, 2 GB of keys in one window would end all its owners

**How it showed.** A partition's state took distinct keys of 256 bytes for one window of an hour, with no limit on its totals. At 8.4 million it threw `NegativeArraySizeException`.
By the budget's rules, a node allows totals of that size once its heap has about 10 GB. Every owner would come to the same point, and again after a start.

**Found by.** Reading for sizes that the simulator never reaches, and then a run.

**Cause.** A table of totals keeps its keys in one array, which doubles, and only the budget limited it.

**Fix.** A window's totals are dropped at 1 GB, and it takes the slow path. The limits of jobs stop growing where theirs would be as large.

**Test.** None in the suite, since it takes several GB. The same run now takes 9 million keys, and goes on without totals.
