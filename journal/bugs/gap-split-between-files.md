# A gap stayed if its entries were split between `*.unconfirmed` and `*.damaged` files (partly open)

**How it showed.** In a test of three journals. A gap's first entry was sound only in one node's unconfirmed file, and its last only in another's damaged segment. No holder got them back.

**Found by.** Reading, and then that test.

**Cause.** Either kind of file was used only if it led to the hash at the gap's end by itself.

**Fix.** A node that is asked for a gap's entries also looks in its unconfirmed files. They are asked for by term and number, which name only one entry, and the hash at the gap's end still decides.

**What is left.** If [no holder knows the gap's terms](terms-lost-on-every-disk.md), nothing can be asked for by term. Taking entries of any term is no answer: most unconfirmed entries were replaced,
and one of those would spoil an attempt that succeeds today. It would take a search over all members' files. Finals wait for the gap, status names it, and the files stay.

**Tests.** In `UnconfirmedEntriesTest`: `theyAndASetAsideJournalFillAGapTogether`. `theyDoSoThoughNoHolderKnowsTheTerms` is expected to fail.

**Cost.** While no node offers a gap, a node that has an unconfirmed file at its start reads that for each request.
