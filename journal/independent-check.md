# An independent check

**Problem.** The simulator and `bench` share code and assumptions with the engine. A promise that all
three misread would pass everywhere. So `check/` was written from the documents alone, in another
language, and sees only what a user sees.

**Choices.**

- *Whose record is the truth?* The audit's export would be simplest, but then a lost event would
  vanish from both sides. Our own receipts are the truth; the export only settles copies in doubt.
- *Sleep, or wait?* A fault that lasts a fixed time proves nothing on a slow machine. Each stays until
  the cluster has shown the promised behaviour, or 30 s have passed. The 2 s bar is a separate switch.
- *Can it fail?* Each run forges its own history in thirty ways, and fails unless each is noticed.

**A wrong guess.** We expected kills, pauses and cuts to leave many copies saved without a receipt. In
the first long run there were none among 527,225, so that path was untested. A producer that hangs
up after 1 ms was added; the next long run had 7,596.

**What it found first.** No wrong final. But `GET /v1/windows/{window}` on a node that was cut off gave
50 of 65 keys, all marked final; damaged finals stayed damaged unless somebody read them; and `audit`
took a deleted file of recent finals for a torn tail.
