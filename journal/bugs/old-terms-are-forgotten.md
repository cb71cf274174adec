# A holder that had missed over 256 leaders dropped entries that it may have acknowledged

**How it showed.** By reading, and then in a test of two copies. A holder has entries that were committed, but has not heard so. It comes back after 256 more terms, and is told to skip ahead. It dropped those entries, and had a gap there.
It fetches them again, so they were lost only if no other disk had them. For that, one disk must be lost, and every holder since must have skipped them and failed to copy them through all those terms.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Which entries are committed is told by where each term ends, and a holder remembered that only for the last 256 terms. It had also lost those ends in two other ways, after any number of terms:
a start without its journal did not find the terms of a gap in the chunks, and a copy that dropped entries for an accepted loss kept only its last term.

**Fix.** A term's end is forgotten only when it is not among the last 256, and every usual holder has said that its chunks have all entries up to there. That is when a former holder deletes its chunks too.
Entries that `keep` has removed, or whose loss was accepted, count as had. A skip carries all the ends, so a stand-in that leads with a gap knows them. A start without a journal looks up every term in the chunks.
A holder that starts with a gap asks each other holder for its ends, and saves those that it lacked. An accepted loss keeps the ends before it.
The rule by which ends show an entry to be committed is unchanged, and the model leaves skipping out, so it is unchanged too.

**What was left.** The ends could still be [lost with the disks that had them](terms-lost-on-every-disk.md).

**Tests.** In `JournalTest`: `aSkipKeepsCommittedEntriesOfAnOldTerm`, `aLeaderThatSkippedThemVouchesForTheirLastCopyAfterACheckpoint`, `aLeaderThatLostItsJournalHasLearntTheTermsOfItsGapAgain`,
`aStartWithoutAJournalFindsEveryTermInTheChunks`, `anAcceptedLossKeepsTheTermsBeforeIt` and `oldTermsAreForgottenOnceAllUsualHoldersHaveTheirEntries`.
The first replaces an expected failure, which read before the chunks were written, and so would have failed with any fix.

**Cost.** While a usual holder is away or lacks entries, the list grows with each election: about 10 bytes in each checkpoint and each skip, and about 100 in memory. It shrinks once that holder is whole or replaced.
A copy with over 256 terms asks the usual holders twice a second how far they are whole, until it can forget. A start without a journal makes one binary search of the chunks for each term that they hold, and no longer at most 256.
The journal has a new record, `TERM_END`, and `LANE_TAIL` has two new messages.
