# The manual's way back to 0.2.0 ended in a stall

**Found by.** An independent tester of upgrades, on real processes.

**How it showed.** A cluster was upgraded, took no event, and was put back on its copies. No node got ready. `adopt` was refused, and status offered only `restore --accept-loss`.

**Cause.** The steps were written for 926ea8bf, which notices no copies. 0.2.0 does, and the machine's note had been advanced by the new release, so it took them for old copies.

**Fix.** 0.2.0 can't be changed, and is right to doubt them. The steps now have the operator delete the notes and marks, give the word by `adopt`, and put back the cold store too.

**Test.** `way_back` in `check/upgrade.py`, with `mark_dir` and a cold store. It needs a build of the earlier release, so it runs at a release and not in CI. That script's other checks had assumed that the client protocol and the folder format rise.
