# In a stall, a resend may count in the last windows that the exact shards were fed

**Open.** Only provisional results are affected. The finals are right.

**How it showed.** Six nodes with `memory_mb=8` and `horizon=10s`. Two holders of a lane were killed under load, and events were sent again after 1.5 s.
For one of 62, one owner counted it in its first window, and two others in the window of the resend. No owner was seen to count both copies at once.

**Found by.** A tester who attacked the fix of preview-counts-resend-again.

**Cause.** From reading: the exact shards' feeds stop at a different time for each row, since `OwnerFeed.hasOvershot` goes by bytes. So an exact shard may have a resend without its first copy.
The preview has both, and leaves the resend out. But once it has given up that window, the exact shard's answer is served.

**Fix.** None has been tried yet.

**Test.** `PreviewRepeatsTest.aResendThatTheExactShardHasWithoutItsFirstCopyDoesNotCountOnceItsWindowIsGivenUp`, which is expected to fail. It scripts the feeds, so it shows only the owner's part.
