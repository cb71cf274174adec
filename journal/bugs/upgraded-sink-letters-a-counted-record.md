# An upgraded sink wrote a dead letter for a record that counted

**How it showed.** The sink of 0.2.0 saved a cut amount, and did not commit it. After the upgrade, with the same settings, it was a dead letter too.

**Found by.** An independent tester of [the check for casts](sink-amount-check-has-gaps.md), before any release had that.

**Cause.** The check refused the record among the transforms, so the task never looked it up.

**Fix.** The check only marks the record. The task refuses it like any other, after a look-up.

**Test.** `CastCheckTest.aCutRecordCanBeLookedUpSinceAnEarlierReleaseMayHaveSavedIt`.

**What it does not cover,** by reading. A record with [a cast number over 64 bits](cast-hides-numbers-over-64-bits.md) is not looked up, since its cut id may be another payment's.
