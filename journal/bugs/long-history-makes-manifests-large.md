# A long history of statements makes every manifest large

**Found by.** A tester of the known bugs, at a7b1cbc49: with 68 MB of statements, one lane's manifest had 38 MB, and six whole descriptions lay in the store at once.

**Cause.** A manifest ends with a copy of the cluster's description, so that the store can't lose the one and keep the other. The description has every statement of the cluster's life. Each upload also reads the description's own object back.

**Open.** Nothing is lost, and such objects are now [read whole](long-history-of-views-is-unreadable.md), but uploads cost time and room for each statement that ever was.
A fix would store the history in parts, as [a node's disk does](../a-long-history.md), and keep several copies of each in place of one in every manifest. That was not tried.

**Test.** `DescriptionCopyTest`, which is expected to fail.
