# A look-up denied a saved event while its lane was in doubt

**How it showed.** In the simulator, two holders of a lane were restored from backups, and a member that knew of the lost entry was cut off. The lane was [in doubt](restart-with-dead-member-stalls.md), and finals waited.
But of an event with a receipt, one owner gave the event and the other two a 404.

**Found by.** A tester, by reading, and then a test.

**Cause.** A relay relied on no frontier of a lane in doubt, but did rely on its barriers, which pass since the lane still commits entries.

That could deny an event without any lost disk, too. An owner learns of a new lane once its frontier has passed the activation, and a barrier normally brings that frontier along.
A doubt can cut it short of where other nodes have come. This second way was not reproduced.

**Fix.** `RowMerge` takes no barrier from a lane in doubt. The first mark after the doubt passes those that wait.

**Test.** `LostEntriesTest.noEventIsDeniedWhileALaneIsInDoubt`.

**Cost.** While a lane is in doubt, an absent event gives 503, as in any other stall. If two holders restart together while another member is dead, that lasts 3 s, or up to `away_after`.
