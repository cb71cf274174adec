# Following all owners

**The problem.** A subscription followed two of a partition's three owners, and asked the third only 250 ms after a final was due.
