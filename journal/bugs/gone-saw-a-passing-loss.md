# `members remove --gone` asked for `--accept-loss` when nothing was lost

**How it showed.** `IncidentsTest` failed once, on two cores that it shared with two other tests. After a power cut, one node of four was declared gone. While the lanes were electing leaders, the command said that
older entries of two lanes might be on that disk alone, and gave up. Two seconds later both lanes were changing their holders.

**Cause.** This is from reading, since the logs do not show it. A survey does not reach all nodes at one instant, and counts only committed entries as present. A node that is catching up can report a gap
that ends after the commit points which the others reported a moment before.

**Fix.** The command refuses only once a second survey finds entries of the same lane missing. The nodes' own rule is unchanged: they take no word of `--gone` while their survey shows a loss.

**Test.** `RemoveGoneMembersTest.entriesThatTheNextSurveyFindsAreNoLoss`, against a server that plays the cluster.
