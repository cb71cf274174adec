# Status said that no saved event was at risk when both copies of one were gone

**How it showed.** One holder's journal was cut short, and the other holder emptied. Finals rightly waited, but status said that this would pass by itself.

**Found by.** An independent tester, on real processes.

**Cause.** The diagnosis knew only blank disks. A log that waits for entries which it has set aside is not blank, so it counted as having all.

**Fix.** Such a log vouches for nothing while no node that answers is further on. With a holder silent, the data is at risk. With none, the incident is `lost-disks`, whose command leads to flowing windows again. A gap that no node can fill is no longer called "nothing is lost" either; that has no test of its own.

**Test.** `DiagnosisTest.oneHoldersJournalIsCutShortAndTheOtherIsEmptied`.
