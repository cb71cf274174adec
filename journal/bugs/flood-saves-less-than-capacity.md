# A flood saves less than the capacity, and `bench` is slow to check it

**Open.** It may be a regression from [steering by age](../steering-by-age.md), which has the figures.

**How it shows.** `bench/overload.py flood --capacity 3000000` on 18 nodes. The code before saved 84% of the capacity, and its slowest window took 3 s. Now 0.7 to 1.3 million a second were answered, and in two runs the generator got no finals for some 15 s.
No run ended within its limit of 150 to 210 s, so **no answer of a flood of this size has been checked** since that change. Smaller floods were right.

**Nodes or generator.** A third run asked all nodes for `tidemark_frontier_lag_seconds` about every 6 s. It was never over 1.3 s, and the generator's finals did not stop either. The nodes saved 0.5 to 2.7 million a second.
But other tenants took a fifth of that machine, so its rates prove nothing. The load ended on time, and the check was still running at the limit.

**Suspect.** `bench` records each event of a split batch singly. That has [run a generator out of heap](../recovery-on-separate-machines.md), and its collections would take the nodes' cores too.

**Next.** Record a split batch by its parts. Then measure again, with the generator on cores of its own.

**Test.** None.
