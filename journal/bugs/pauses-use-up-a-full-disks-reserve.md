# Pauses of another holder use up a full disk's reserve

**Open.** Nothing is lost. Once the reserve has gone, it is as if [another program had filled the disk](disk-filled-by-another-program-blocks-a-restart.md).

**Found by.** An independent tester, on real processes, who attacked [the fix for a slow link](full-disk-with-a-slow-link-fills-up.md).

**How it shows.** Three nodes under load, one of them nearly out of room. Each pause of a healthy follower for 1 s costs the full disk 1 to 2 MB. Thirty pauses took it from 72 MB to 17. It was not run to the last byte.

**Cause.** The home takes events until it notices the silence. Those entries can only be committed with the full disk, and finals wait for them.

**What is left to try.** The full node could refuse even needed entries below a last few megabytes, which stalls finals for as long as the other is away, and no longer. Or it could drop its copy of those entries once the other has them.

**Test.** `DiskTroubleTest.pausesOfAnotherHolderLeaveAFullDiskItsReserve` is expected to fail.
