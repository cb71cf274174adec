# A look-up gave a final 404 for a time whose events were lost

**How it showed.** For some horizons after `--accept-loss`, a look-up whose `sent` lay within a horizon of the lost windows gave a final 404, where 503 is promised.

**Found by.** The test for [look-up-503-beside-lost-windows](look-up-503-beside-lost-windows.md), when it was first run.

**The cause.** An owner that leaves out lost windows is still fed what is left of them, for the ids. While it remembered those, it took them for all that was saved there.

**The fix.** `PartitionState.completeFromMicros` lies after the lost windows. Before it only the archive can deny an event, and the archive has either a gap or the windows as an owner computed them before the loss.
Without `sent`, a 404 has a `looked_from` after the lost windows.

**The test.** `GoneDisksTest.lookUpsFindEventsBesideLostWindowsAndDenyNone`, 5 s after the loss.

**The cost.** If `sent` is within a horizon of a lost window that no owner has, a look-up that finds nothing gives 503 at once, and does not wait for a copy that is on its way.
