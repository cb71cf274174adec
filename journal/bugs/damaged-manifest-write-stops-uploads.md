# One garbled manifest stopped its series for good

Found by an independent tester of the cold store, on real processes.

**Seen.** One byte of a lane's manifest was flipped as it was stored. No node uploaded that lane again, and `restore --cold` waited for ever.

**Cause.** Only a node that had once read a manifest could write its successor, and nobody had read this one.

**Fix.** A manifest that gives the same wrong bytes in four reads is damaged for good. The one before it then stands in, under its number. A node that has all which that lacks writes the next one, and a restore reads it. The audit still reports the damage. The damaged manifest's own objects are never deleted. We did not let the writer remember its manifest, since that fails if the writer dies.

**Tests.** `ColdLossTest.uploadsAndARestoreGoOnFromBeforeADamagedManifest`. `simulate --cold` now garbles writes too.

**Cost.** One piece is stored twice. A restore from such a store lacks the last upload of that series, whose windows are incomplete.
