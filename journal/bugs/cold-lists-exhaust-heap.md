# Several lists of a very large cold window can end a small node

**Open.** No fix was tried, and it has no test yet.

**How it shows.** Eight readers listed a cold window of 600,000 long keys. A node with 192 or 256 MB ran out of heap in two of six runs, and before 46c41961 in none of four.

**Found by.** An independent tester, on real processes, who attacked that commit.

**Likely cause.** It gave [cold finals](cold-reads-exhaust-heap.md) a pool of their own, which may pass the budget. We kept it, since without it one reader's list of such a window fails on a large, idle node.
