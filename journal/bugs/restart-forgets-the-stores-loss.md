# Given-up folders forget at a restart that the cold store has shown their loss

**Open.**

**Found by.** An independent tester of [the cold store as a witness](given-up-folders-save-events.md), on real processes.

**How it shows.** Three of four disks are given up. Against the manual, the old folders are started where the survivor is silent. They read the store, and refuse events.
If they are restarted while the store is down, they confirm events that can never count.

**Cause.** `ColdStore.hasShownUnknownLoss` is only in memory.

**What a fix needs.** None was tried, for lack of time. The notice must be saved, as `LossState.missed` is. It must also end, once all members have answered or `cold` is unset, or a rehearsal that took the store would hold a sound cluster for good.

**Test.** `ReturningHoldersTest.whatTheColdStoreHasToldOutlastsARestart` is expected to fail.
