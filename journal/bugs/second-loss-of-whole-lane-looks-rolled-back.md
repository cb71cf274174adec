# A lane that was forced before and then loses all its holders is taken for rolled back

**How it shows.** Of five nodes, two lose their disks, the loss is accepted, and all become `whole`. Then all three holders of a lane that was forced lose theirs.
`--accept-loss` forces that lane, and about 2 s later it stops. Status says that it "has gone back, and lacks entries that it had committed", though no disk was restored.
Finals stall, and the command keeps waiting with "The lane of us-west-0 has no majority". Only `status` says to run it again. No wrong answer was seen.

**Found by.** A tester who attacked the last fixes for accepted losses, on real processes. It shows before those fixes too (bea6d03e).

**Cause.** A forced change counts one loss more than the lane's configuration, as far as its forcer can learn that (`ForcedChange.acceptLoss`).
A node that does not hold a lane learns its configuration only once after each start (`LaneDirectory`). So if no surviving node has held the lane or restarted since the first loss,
no configuration that is left has that loss, and the second one gets the count 1 again.

The survivors do remember entries that they have read since the first loss, with that count (`SeenEntries`), but the forcer does not go by those.
Only entries of a lower count are given up (`RollbackCheck.isGivenUp`). These are therefore held against the new, empty log, which lacks them, and that is what a rollback looks like.
One run of the command forces a lane at most once, so the lane stays stopped.

The simulator bears that out. It does not show if one survivor is restarted between the two losses. Nor does the stall last if the word has no run id, as in most tests: the lane is then just forced again.

**The way out.** End the command, and run it again with the same names. That loss gets the count 2, and finals flow.
From reading, a lane with several forgotten losses may need one more run for each.

**Not fixed.** No fix was tried. The likely one is for the forcer, which hears from every surviving member anyway, to count on from the highest count in any entry that they have seen.
Their answers (`LaneHello`) would have to tell it that. The configuration's generation is forgotten in the same way, and would need the same care.

**Test.** `GoneDisksTest.oneRunOfTheCommandIsEnoughForAForcedLaneThatLosesAllItsHolders` is expected to fail. It then shows the way out.

**Closed later,** by [one record for a loss](../one-record-for-a-loss.md). Every node now has every record, so no lane's generation can be forgotten. `SalvagedEventsTest.oneRunOfTheCommandIsEnoughForAnEndedLaneThatLosesAllItsHolders` is the test that was expected to fail.
