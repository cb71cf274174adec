# Pauses of another holder used up a full disk's reserve

**Found by.** An independent tester, on real processes, who attacked [the fix for a slow link](full-disk-with-a-slow-link-fills-up.md).

**How it showed.** Three nodes under load, one of them nearly out of room. Each pause of a healthy follower for 1 s cost the full disk 1 to 2 MB. Thirty pauses took it from 72 MB to 17.

**Cause.** The home takes events until it notices the silence. Those entries can only be committed with the full disk, which then kept them for good. It kept them twice, since its journal could grow to 64 MB, which is all that archives leave.

**Fix.** Under 128 MB, a node deletes each stretch of a lane that it has taken between two skips, once all other usual holders have just said that it is in their files (`SeriesPolicy.surplus`).
It calls all that it took without room doubtful, so no two nodes delete on each other's word. And it takes a checkpoint at 4 MB. In the tester's run of thirty pauses, the disk now stays between 57 and 59 MB once the archives have stopped.

Refusing even needed entries below a last few megabytes was not chosen: finals would then wait whenever another holder is away.

**Tests.** In `DiskTroubleTest`, `pausesOfAnotherHolderLeaveAFullDiskItsReserve`, `aFullDiskKeepsWhatItTookUntilBothOtherHoldersHaveItInTheirFiles` and `aFullDisksJournalStaysSmall`.

**Cost.** Those entries have one copy fewer until the disk has room, like all that it declines.
