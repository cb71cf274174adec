# `audit --given-up` listed payments that count, if it could not read their entries

**Found by.** An independent tester, on real processes, who attacked [the fix for `keep`](given-up-lists-what-keep-removed.md).

**How it showed.** The audit ran where the members' cold store was not mounted. It listed ten payments that count beside the one that was lost. With a later `--from` it also exited with 0.

**Cause.** The export dropped the findings of the replay by which it reads the members' events.

**Fix.** If that replay finds damage, nothing is written, and the audit exits with 2. An event of a final window that rests on archives is left out even if no named folder has those.

**Cost.** A member's damaged folder must be left out, or be mended first.

**Test.** `IncompleteFoldersTest.theEventsThatADiskBringsBackAfterItsLossCanBeExported` also tries a member's folder without its logs.
