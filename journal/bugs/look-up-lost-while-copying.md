# A look-up called an event lost while its owner was still copying its window

**How it showed.** After an accepted loss, 40 events were saved, and each was sent again over a horizon later with a new `sent`. One of three nodes was then emptied.
While it copied, look-ups of two of them with the second `sent` gave 410 `lost` for under a second. The other nodes found them, and so did this one afterwards.

**Found by.** A tester who attacked the answers for lost windows, on real processes.

**Cause.** The way back from a resend to the copy that counts steps over gaps, and names the earliest. `Owner` called that lost if it was, and nothing was still to come within a horizon of `sent`.
The copy lay between the two, in windows that were not copied yet.

**Fix.** Nothing may be still to come between the lost windows and `sent` either. Until then the reader is sent to another owner, or gets a 503.

**Test.** `GoneDisksTest.anEventWhoseWindowIsStillToBeCopiedIsNotCalledLost`.

**Cost.** Such a look-up learns of a true loss only from an owner that has copied those windows.
