# The last copy of recent entries waited for a source that had failed

**How it showed.** `ReplayStallsTest.theRecentEntriesOfABusyLaneOutliveThreeCrashesSevenSecondsApart` failed after a change that only shifted its timing.
At b356b388 the same story fails in 2 of 8 seeds. Finals then wait until a crashed holder is back. Nothing is lost.

**Found by.** `ReplayStallsTest`, once another change had shifted its times.

**Cause.** A stand-in had fetched a large block, and waited over 2 s until that was paid for. Its source crashed meanwhile. It still counted on that source, asked it, and waited for
the timeout. Only then did it fetch from the last holder, at the rate for a last copy, and that holder crashed before it had finished.

**Fix.** A source that has missed surveys which another has answered is asked last, and a request to it is given up. A last copy has a throttle of its own.

**Test.** `HistoryTest.aLastCopyIsFetchedThoughAnEarlierAnswerIsNotYetPaidFor` fails without the fix. With it, the story passed in all of 24 seeds.

**Cost.** Nothing.
