# A stream with provisional results gave no final until it had searched its whole backlog

**Found by** `check/run --seed 4 --trial two-regions --part 0`, on busy cores. A subscriber to all keys, with provisional results, was 205 windows behind and changed nodes every 1 to 4 s.
In 108 s, with all nodes up, it got no final. Nothing was lost or wrong. 0.2.0 did not have the bug: it came with the fix for [resumed-stream-keeps-a-provisional-row](resumed-stream-keeps-a-provisional-row.md).

**Cause.** Such a stream asks for vanished keys, with one query after another for each window that has a repeat. An answer with finals has up to 256 windows, and `FinalsPoller` held all of them back until the last query was answered.
A reader that left sooner had no new id, and began the same work again on the next node.

The first guesses were other readers of old windows, and a leaked claim of memory. But the cluster showed it just after a restart, with no other reader:

| The same 206 windows, 18,351 finals | First final | Last |
|---|---|---|
| Without provisional results | 0.1 to 0.2 s | 0.5 to 0.7 s |
| With them, before the fix | 5.0 to 7.6 s | 5.6 to 7.9 s |
| With them, after it | 0.1 to 0.4 s | 6.1 to 6.7 s |

**Fix.** A window's finals wait only for the vanished keys up to that window, and the position moves on with each.
Incomplete windows are therefore named before their vanished keys come. So the Java client no longer notes those keys as shown: it would give their zeros again, and call them complete.

| Also weighed, by reading | Against |
|---|---|
| Cut the answer at the window that was searched, and ask again | Reads and sends up to 256 windows for each one delivered |
| Give the finals first, and the zeros later | A reader that resumes in between never gets the zeros |

**Tests.** `ResultQueueTest.aReaderThatResumesEverySecondGetsThroughABacklogWhoseVanishedKeysTakeLonger` and `GuardedListenerTest.vanishedKeysThatFollowTheNewsOfIncompleteWindowsClaimNoEventEither`.

**Cost.** Finals that wait now count against the stream's memory. The whole backlog takes as long as before, which here is about twelve times as long as without provisional results.
