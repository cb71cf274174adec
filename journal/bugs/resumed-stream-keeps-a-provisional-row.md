# A resumed stream does not take back a provisional row that no final replaces

**Open.**

**Found by** reading the fix for [provisional-is-never-taken-back](provisional-is-never-taken-back.md), and then shown on real nodes. A stream gave a provisional 1,200 and was closed. An earlier copy moved the payment to the window before.
The resumed stream gave that window's final, and nothing for the later one. A reader that keeps its provisional rows across a resume counts the payment twice. No final is wrong.

**Cause.** Only the first stream knew which keys it had shown. A key without counted events has no final.

**What was weighed,** by reading. None was built.

| Option | Against |
|---|---|
| Put the keys into the id | A window may have millions, and ids are sent back in a header |
| Give final zeros for each key that has only repeats in a window | All streams would agree. But finals and their digests would differ from those that 0.2.0 has stored for the same events |
| On a resume, ask the owners for such keys, and give provisional zeros | It needs a new query in the client protocol, and reads the events of every window that was missed. An id does not say how far ahead the first stream had shown rows, or whether it had any |

The reader has all that it needs: the contract tells it to drop its provisional rows when it resumes.

**Test.** `ResumedStreamTest.aResumedStreamTakesBackWhatTheEarlierOneShowed`, expected to fail.
