# After an accepted loss, `audit --records` wrote one saved copy several times

**How it showed.** After two losses among six nodes, 19,659 copies were each exported four times. The results were right.

**Found by.** An independent tester, who checked a record of real processes against every promise.

**Cause.** The first guess, that each owner's archive was added, was wrong: the repeats are in the lanes. A salvage takes the events of all lanes from the owners, and the leftovers of each log. Equal copies change no result, but the export wrote them all.

**Fix.** The copies in a salvage go through `LostCopies`, as those from archives do. Each is given once, and only if no ordinary entry has its twin. The record of the loss says which entries are a salvage.

**Test.** `ExportedStatusTest.aCopyThatWasSalvagedFromSeveralPlacesIsExportedOnce`.

**Cost.** One more sort of the copies of those times. Two copies that were saved with equal bytes, stamp included, are exported once if only a salvage has them.
