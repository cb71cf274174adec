# A `keep` that was set on full disks failed the audit

**How it showed.** All nodes started with a short `keep` on disks without any room, as the remedy for that. They removed old finals and became `whole`.
The audit then said that no folder had those finals.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A start writes its settings to `lanes/cluster`, where the audit reads `keep`. If the disk refused that, the write was never tried again.

**Fix.** The settings then go to `lanes/cluster-pending`, in the background, as soon as there is room. The audit prefers that file, and the next start deletes it.
Writing `lanes/cluster` itself later was tried first, but a node stops when that file is replaced under it.

**Test.** `ChangedKeepTest.aKeepThatWasSetWhileTheDisksWereFullExplainsWhatItRemoved`.

**Cost.** A data folder may hold one more small file.
