# A holder that has missed over 256 leaders drops entries that it may have acknowledged

Open.

**How it shows.** By reading, and then in a test of two copies. A holder has entries that were committed, but has not heard so. It comes back after 256 more terms, and is told to skip ahead. It drops those entries, and has a gap there.
It fetches them again, so they are lost only if no other disk has them. For that, one disk must be lost, and every holder since must have skipped them and failed to copy them through all those terms.

**Cause.** Which entries are committed is told by where each term ends, and a holder remembers that only for the last 256 terms. A former holder can't learn it either, but keeps its entries until a holder has its own.

**What was considered.** No fix was written. A longer list would only move the limit, and one without a limit would grow with every election, in each checkpoint and each skip.
Looking old terms up in the chunks, or forgetting only terms whose entries the leader has, fails for a stand-in that leads with a gap there and never knew those terms.
What is left is to keep such entries beside the log until the gap is filled, which is a new kind of stored state.

**Test.** `JournalTest.aSkipKeepsCommittedEntriesOfATermThatTheLeaderHasForgotten`, an expected failure.
