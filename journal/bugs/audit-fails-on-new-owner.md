# The audit called a newly added node damaged

**How it showed.** An added node died just as it became active. Others stood in, and finals flowed. For as long as it was down, `audit` exited with 1: "it has logs, but no stored finals at all".

**Found by.** A tester, on real processes.

**Cause.** Every owner of the newest layout had to have an archive, however lately it had become one.

**Fix.** A node that became an owner through a change of members needs one only if its own lane, in its own folder, goes on for 15 s (times `pace`) after that change.

**Test.** `NewOwnerAuditTest`, which also has an added node whose finals were all deleted.

**Cost.** If all finals of a node that ran for less than that as an owner are deleted, the audit does not name it. It still requires every window of some folder.
A node that comes back much later is still named in the moment between catching up with its lane and storing its first window.
