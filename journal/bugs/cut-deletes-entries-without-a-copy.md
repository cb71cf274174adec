# A cut deleted committed entries without a copy in `given-up/`

**How it showed.** A lane had gone back, and no trail showed how far. The accepted loss kept its first entry, and every holder deleted the rest. Older events were then left only in the archives.

**Found by.** Reading.

**Cause.** Only a disk that had no part in the record saved what it dropped. A participant's entries counted as salvaged, but the salvage takes only the last two horizons or so before the stored finals.

**Fix.** A participant that drops committed entries saves them too. The cold store already kept its pieces, as superseded.

**A second bug, found by the new test.** The open chunk was closed and moved to `given-up/` while the series' mark still named it. After a power cut just then, the next start closed an empty file under the same name, and moved that over the copy.
Disks that came back could lose their newest entries or windows in that way. The mark is now moved on first.

**Tests.** `UndatedRollbackTest`, and `JournalTest.aParticipantSavesWhatItDropsAndNoSalvageWhereverThePowerFails`.
