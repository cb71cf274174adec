# In one simulated run, a node accepted other statements than the cluster had

**Open.** It was not traced, and has no test yet. The fault may be the check's.

**Found by.** The simulation, with seed 5300696 at cd934839. It was the only failure in 2,000 new seeds.

**How it shows.** `MEMBERS_AGREE` fails: a node's list of accepted changes does not fit the one that another node had accepted.
