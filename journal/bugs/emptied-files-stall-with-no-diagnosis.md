# Folders of empty files stalled, and `status` saw no risk

**Found by.** An independent tester of the operator's tools, on real processes, after a power cut had emptied unsynced copies.

**How it showed.** Every file of all three folders had 0 bytes. The nodes started and were never ready. `status` said that no saved event was at risk, and `recover` listed no plan.

**Cause.** Only a voter reported a lane as stranded. No disk knew the lanes' memberships any more, so there were no voters. Each home rightly refused to found its lane again, since the damage shows that it may have run, but said only that it was catching up.

**Fix.** The home reports its lane as stranded once every node has said that it knows nothing of it, and damage forbids founding it. The diagnosis is then `lost-disks`.

**What is left.** Folders that keep their identity, and lose all else without a trace of damage, still get the diagnosis `catching-up`, whose text says that every disk may have been lost. Nodes that wait for a restore from the cold store are in that state too.

**Cost.** None.

**Test.** `DiagnosisTest.everyFileOfEveryFolderHasNoBytes`, which also follows the advice.
