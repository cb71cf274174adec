# After a lane had lost all its entries, one resend withheld two horizons of new finals

**How it showed.** All three holders of a lane lost their disks, one owner survived, and the loss was accepted. Finals flowed until a producer sent one old batch again.
From then until about two horizons after the loss, every key gave 503 for good, though its events were saved after the command. The command had not named those times.

**Found by.** A tester who attacked the fix of [resend-after-loss-counts-twice-on-one-owner](resend-after-loss-counts-twice-on-one-owner.md), on real processes.

**Cause.** That fix has every owner drop what it has, and read two horizons from the lanes. One lane no longer had them, so no owner could compute the next two horizons.

**Fix.** No replay begins while a lane that has lost all its entries lies within the two horizons that a shard remembers (`LostCopies.suspect`). Owners go on from what they have, and from each other's snapshots, as before that fix.

**Test.** `GoneDisksTest.aResendAfterALaneHasLostAllItsEntriesCostsNoLaterFinal`.

**Cost.** For those two horizons, that fix and [the one for lost signals](lost-signal-pairs-on-one-owner.md) do not apply. Two surviving owners of which only one was fed a lane's last entries may then still differ.
The only other answer would be to withhold every new window of that time.

**Still open.** The simulator shows that difference for a resend. Of five nodes, one owner is cut off while another is fed an event. The lane's three holders lose their disks, and the loss is accepted.
The event is sent again 10 s after all are `whole`. That window's final is 1200 on the owner that was cut off, and 0 on the other two.
`GoneDisksTest.twoOwnersAgreeOnAResendAfterALaneHasLostAllItsEntries` is expected to fail. That a lost signal's pairs may differ too is from reading, and has no test.

**Closed later,** by [one record for a loss](../one-record-for-a-loss.md). The owners' last two horizons are now salvaged into the lane, so all owners start from the same events. `SalvagedEventsTest.twoOwnersAgreeOnAResendAfterALaneHasLostAllItsEntries` is the test that was expected to fail.
