# A start gave up synced entries for a chunk that was never synced

**How it showed.** A holder's journal was slow while its chunk took the entries of a new term. It was killed and started, and the power then failed.
An event that it had synced was gone from its disk, and one more lost disk lost it for good.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The start went on from the chunk's last entry, and knew only that entry's term. So it could not tell that its own last entries, of the term before,
were committed, and durably dropped them. The chunk that had them was only in the cache.

**Fix.** The start finds the ends of the earlier terms in the chunks too, by a binary search, and so keeps every entry of its own that they have. The audit's reader does the same.
Nothing has to be synced for that, so a start still needs no room.

**Test.** `JournalTest.aStartGivesUpNoSyncedEntryForAChunkThatIsNotSynced`, which is also the story of the plant `start-drops-synced-entries`.
The simulation now stalls one worker alone, and checks after each fault that committed entries are still synced on a majority.

**Cost.** A start whose chunks are ahead of its journal reads a few more blocks for each term.
