# A node with a damaged journal said `whole`, and a saved event was lost

**How it showed.** A sector of a running node's journal went bad. All nodes stayed `whole`. After a power cut and one lost disk, or the same rot on a second holder,
the newest saved event was missing from its final, though its bytes were sound in `*.damaged`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Nothing read the journal while a node ran. At a start, one bad header dropped all later records. And the floor covered only what the copy showed
to be committed, which the last receipt's entry never is.

**Fix.**
- `JournalScrubber` reads the segment in the background. Damage stops acknowledgements, and the node is not `whole`, until a checkpoint has replaced the segment.
- A start takes back the sound entries after a bad header, and fetches the unreadable ones from other holders. An unreadable record may have replaced
  entries, so one is appended only where the terms show that it follows the log's last.
- Until then the floor covers the last entry that was set aside. A blank holder takes that floor over, or it would elect the third holder's shorter log,
  and its word that it lacks an entry does not count. The audit reports such an entry while no log reaches it.

**Test.** `JournalDamageTest` and `JournalTest.aSegmentThatIsHarmedUnderARunningNodeIsWrittenAnew`. The plant is `journal-is-not-scrubbed`, and the simulation has the fault `HARMED_JOURNAL`.

**Cost.** Each node reads up to 2 MB a second more. Such reads may come from the cache, and then see rot only once the page has left it.
The message `ENTRY` of `LANE_TAIL` has three more fields. With one damaged and one emptied disk, a lane now waits if the damaged entry is on no other, even if it never had a receipt.
