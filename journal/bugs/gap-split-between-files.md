# A gap stayed if its entries were split between `*.unconfirmed` and `*.damaged` files

**How it showed.** In a test of three journals. A gap's first entry was sound only in one node's unconfirmed file, and its last only in another's damaged segment. No holder got them back.

**Found by.** Reading, and then that test.

**Cause.** Either kind of file was used only if it led to the hash at the gap's end by itself.

**Fix.** A node that is asked for a gap's entries also looks in its unconfirmed files. They are asked for by term and number, which name only one entry, and the hash at the gap's end still decides.

**What that left.** If [no holder knows the gap's terms](terms-lost-on-every-disk.md), nothing could be asked for by term. Taking entries of any term is no answer: most unconfirmed entries were replaced,
and one of those would spoil the attempt.

**Second fix.** Members now say of which terms they have entries in the gap, and `TermSearch` tries each way to combine them until the hash fits. We had expected too many ways.
But if an entry is committed, so are all earlier ones of its term, so a choice is only a list of terms. Known terms are tried first, by the same code.

**Tests.** `TermSearchTest`, and in `UnconfirmedEntriesTest`: `theyAndASetAsideJournalFillAGapTogether` and `theyDoSoThoughNoHolderKnowsTheTerms`.

**Cost.** While no node offers a gap, its holders send each member one more message twice a second. Each wrong choice fetches the gap once.
