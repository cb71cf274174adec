# A second power cut after a damaged start lost votes

**How it showed.** Each holder had another damaged entry. The power failed again just after their start, and a lane without any damage never had a leader again.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The start durably cut the segment at the damage, while the later votes and memberships that it kept were only queued to be written again.

**Fix.** A damaged segment is no longer cut, or written to. A checkpoint in the next segment takes its place, and nothing is acknowledged before that is synced.
A start that comes earlier finds the same segment, and makes no second copy of it.

**Test.** `JournalTest.aStartOnADamagedEntryLosesNoVoteOrMembershipWhereverThePowerFails`.

**Cost.** A node that starts on a damaged journal syncs its chunks before it takes part in a lane.
