# An export left out a confirmed event

**How it showed.** Three nodes crashed just after a receipt. Of the two that had the event, one came back from a block snapshot, and the other stayed down. `audit --records` exited with 0 and lacked the event, though it had read the folder of the one that was down.

**Found by.** An independent tester, on real processes, who attacked a fix for [unsaved events in exports](live-export-has-unsaved-events.md). No release had it.

**Cause.** That fix left out what a quorum of running holders lacked. A reverted disk runs, and looks current.

**Fix.** It was undone. An event too many, whose receipt was `unknown`, is the smaller harm.

**Test.** `UnsavedTailTest` requires every saved event. It fails as soon as anything leaves such a tail out again.
