# In a stall, a resend counted in the last windows that the exact shards were fed

Only provisional results were affected. The finals were right.

**How it showed.** Six nodes with `memory_mb=8` and `horizon=10s`. Two holders of a lane were killed under load, and events were sent again after 1.5 s.
For one of 62, one owner counted it in its first window, and two others in the window of the resend. No owner was seen to count both copies at once.

**Found by.** A tester who attacked the fix of preview-counts-resend-again.

**Cause.** From reading: the exact shards' feeds stop at a different time for each row, since `OwnerFeed.hasOvershot` goes by bytes. So an exact shard may have a resend without its first copy.
The preview has both, and leaves the resend out. But once it has given up that window, the exact shard's answer is served.

The same holds before a preview answers, and under a hold, where the held lane is read up to the present and the others are not.

**Fix.** An owner can't know how far each lane has come, since a row's feed carries only its lowest frontier. So while the present is further from the frontier than the feeds may run,
and for as long as there is a preview, the exact shards give no provisional totals, pairs, lists of events or changes. The answer is the preview's if that has the window, and otherwise `unavailable`.
The preview now answers for its first window too, where it may lack stamps that begin earlier.

A look-up still gives a copy that the exact shard has, as not final. That may be a resend.

**Test.** In `PreviewRepeatsTest`, `aResendThatTheExactShardHasWithoutItsFirstCopyDoesNotCountOnceItsWindowIsGivenUp` and `aResendThatTheExactShardHasAloneDoesNotCountBeforeAPreviewAnswers`.
One test there, and one in `ReadinessTest`, had expected a provisional answer for a window in between. On real processes none of 181 resends counted.

**Cost.** The windows between the frontier and the preview's give 503, where they were too low or even right. That includes those that the exact shards were fed in full before memory ran short.
Until a preview has caught up, that owner gives no provisional results at all. Nor does an overloaded owner that is short of memory and over 2 s behind.

**Why the look-up stays.** An owner that has a resend, and whose feed has not brought the first copy, has the same state as one for whose event there is no earlier copy. It can only give both as not final, or refuse every look-up in a stall.
