# A home that restarted twice passed its holders' hold

**Open.** It has no test yet.

**Found by.** An independent tester, on real processes, who attacked [an earlier fix](restarted-home-passes-its-holders-hold.md).

**How it showed.** A hold was moved while a lane's home was down. The home started, and restarted before the hold was next set there. It then refused a held event as `frontier-passed`.

**Cause.** The first start dropped the outdated hold from the disk, and remembered its name only in memory.

**What was tried.** In e8dac852, a home heeded its holders' holds for a horizon each time it began to lead. That mended this case, but was undone.
Its listener displaced the one that wakes the lane's writer, and three older stories failed, one with two finals that differed after a revert. It also passed a hold that was moved only on the others for over a horizon.

**Not tried yet.** The same with both listeners, and without that limit. That commit has the tests.
