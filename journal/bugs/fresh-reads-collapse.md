# Too many fresh reads made nearly all of them fail, and alerts late

Nothing was lost or wrong. A read that fails is refused, and never answered with zeros.

**Found by.** [The first runs of `scored.json` at full size](../views-under-reads.md).

**How it showed.** Six nodes on 32 cores take 500,000 events and 20,000 reads of five views a second. On a quiet host all reads are answered. On a busy one 62 to 84% failed, alerts came 4 to 12 s late, and receipts took 0.4 to 0.6 s at p99.

**Cause.** A late read gets dearer. Its reader asks further owners, each of those asks further owners for tails, and all ask again. That work comes out of the views' share of the cores, and a view that is behind refuses every read.

**What was tried first.** [A higher floor for the views' share](../views-under-reads.md#the-pacers-floor) is kept. [A separate share, with early refusals,](../views-under-reads.md#a-share-of-their-own-for-fresh-reads-which-lost) made receipts far worse.

**Fix.** [Work under way is bounded, and only what is late alone is asked again elsewhere](../fresh-reads-past-capacity.md).

**What is left.** On crowded cores [a flood still made alerts late, which was fixed later](fresh-read-flood-delays-alerts.md).

**Cost.** If all of an owner's sources are late together, it asks no others. The read then waits for its reader's own hedge, after 250 ms in place of 100.

**Tests.** `FreshReadStoriesTest.readsCostNoMoreWhenAllOwnersAreLate`: twenty reads caused 21 messages that ask for tails, and 442 while every owner's reading of tails stood still. It now holds them to half as many more.
`ReadFloodsTest.aboutAsManyFreshReadsAreAnsweredInAFloodAsAtCapacity` offers ten times the capacity.
