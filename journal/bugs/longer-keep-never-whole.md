# No node became whole if one brought history from before what keep had removed

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** With `keep=10s`, one of three nodes was down until the others had removed some of what it missed. All then started with `keep=30d`. None became `whole`, and 88 removed windows gave 503 in place of 410.

**Cause.** A series could be removed only up to a position. The returning node had older files, so the removed stretch was a gap in the middle, and the others copied those files and got the same gap.

**Fix.** The part of a gap that every member has said it lacks, that the cold store lacks, and that some removal has covered is a *removed gap* (`SeriesPolicy.removedGaps`). In an archive it has the windows whose events are gone.
Nobody waits for it, and reads of it answer that it is removed. It is judged anew from the members' answers after each start, deletes nothing, and is still copied if it turns up.

| Not chosen | Why |
|---|---|
| Remove all before the gap too | It deletes sound files that the present `keep` covers, and an old backup may be restored just for those |
| Record the gap as lost | It needs an operator's word, and makes windows `incomplete` that were complete when `keep` removed them |

**Tests.** In `RaisedKeepTest`, `aStretchThatAllHaveRemovedCountsAsRemovedAndOlderHistoryStays` and `theWindowsOnBothSidesOfItCanBeComputedAgain` fail without the fix. The first replaces a test that expected the wait.
`itIsLackedWhileAMemberIsSilent` holds the rule to every member's word.

**Cost.** A node's answer about an archive has one more field for each lane. Nodes go on asking for the gap, as they do for a lost one.

**What is left.** [An audit takes the gap for damage](audit-takes-a-removed-gap-for-damage.md).

**Since 0.4.0** [an agreed removal](../agreed-removal.md) has replaced this fix, and its tests hold the new rule.
