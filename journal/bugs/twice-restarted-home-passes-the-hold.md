# A home that restarted twice passed its holders' hold

**Found by.** An independent tester, on real processes, who attacked [an earlier fix](restarted-home-passes-its-holders-hold.md).

**How it showed.** A hold was moved while a lane's home was down. The home started, and restarted before the hold was next set there. It then refused a held event as `frontier-passed`.

**Cause.** The first start dropped the outdated hold from the disk, and remembered its name only in memory.

**Fix.** A home now heeds the notices [whenever it takes its lane back](paused-home-passes-the-hold.md), and needs no names.

**Test.** `HoldsThroughRestartsTest.soDoesOneThatRestartsTwice`.
