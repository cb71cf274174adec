# Look-ups of old events failed when several were open at once

No answer was wrong.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it showed.** After 150,000 events a second on one partition, about 20 saved events of over a minute ago were found each second, one at a time. With 16 look-ups open and a `wait` of 1 s, nearly all timed out. With 30 s, none did.

**Cause.** Two or more look-ups shared one job, which read two whole horizons before it answered any. If the readers gave up first, its work was dropped, and their retries began anew.
A lone look-up stopped at its copy, but first read the records of all 61 windows to list their pages. A record also has the window's finals, so that was most of its 50 ms.

**Fix.** There is one way to search, for one look-up or for thousands.

- A job (`SharedSearch`) reads windows outwards from its leader's `sent`, and ends at the leader's copy or after about 130,000 events.
- It looks for the events of all waiting look-ups in the pages that it reads. Each that is found leaves the queue at once.
- Each look-up keeps the windows that have been read for it (`EventSearch`). That outlives the ask by up to a minute, so a retry goes on where it stopped.

| Open look-ups, with a `wait` of 1 s | Found a second, before | After |
|---|---|---|
| 1 | 18 to 22 | 98 |
| 16 | Under 1 | 88, and none failed |
| 1,024 | 3 in all | 211, and 15% failed |
| 4,096 | | 303, and 58% failed |

That is one run after the fix, on four cores that also ran other work.

**What is left.** An authorization's pairs are counted for each look-up by itself, which we take to be most of the remaining 3 to 10 ms. Look-ups beyond the capacity [are now refused at once](look-ups-beyond-capacity-time-out.md).

**Tests.** In `SharedSearchTest`: `aFewSavedEventsAreFoundNoSlowerTogetherThanOneAfterAnother`, `aSavedEventCostsAFewWindowsAndNotTwoHorizons` and `aLookUpThatIsAskedAgainGoesOnWhereItWasWithdrawn`. They count reads of the disk in place of time.
The first now reads once before it counts. Its first half used to pay four reads for opening the files, which had not mattered at 287 against 132.

**A second reading.** An independent tester asked for saved events of any age from six readers at once, which often gave up after 5 or 20 ms and asked again, while nodes were paused and lost power.
None of them was told that its event was not there, and 13,970 look-ups were answered. Another 7,417 final look-ups were judged in lighter runs, one with `keep` and a cold store. All were right.
