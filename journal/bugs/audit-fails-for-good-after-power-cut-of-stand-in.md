# The audit failed for good after a stand-in had lost power

**How it showed.** A power cut tore a stand-in's newest finals. It started again, all nodes became `whole`, and it freed its copy. The audit still said that windows
"were written, but are gone", after any number of starts. One rotten bit in the `coverage` of a freed archive did the same.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** An archive's end is noted without a sync, so that the audit can tell a file that was cut short. Only a node that computed the partition again was sure to take
that note back.

**Fix.** Every start compares the note with the end that it finds, and the first tidying lowers a note that lies beyond it. The audit is unchanged.
Letting it pass over archives that claim no window was the other option, but it would then miss an owner's only segment being emptied.

**Test.** `FormerStandInTest` has both stories, and checks that the harm is still reported before the start.

**Cost.** A start makes one more small read for each archive.
