# `--gone --accept-loss` waited for a node that had been removed long before

**How it showed.** One of five nodes was removed. Later the three nodes that then held a lane were emptied and named. The lane was never forced, and finals never resumed.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A node learns who holds other lanes once after its start. So the newest configuration that was left still had the removed node as a voter. That node was
lost but not named, so the acceptance lapsed each time.

**Fix.** `ForcedChange` counts a voter that the layout has removed as gone, both when it names the lanes at risk and when it forces one.

**Test.** `MembersAfterLossTest.aNodeThatWasRemovedEarlierNeedNotBeNamed`.

**Cost.** Nothing.
