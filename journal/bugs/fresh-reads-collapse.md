# Too many fresh reads make nearly all of them fail, and alerts late

**Open.** Nothing is lost or wrong. A read that fails is refused, and never answered with zeros.

**Found by.** [The first runs of `scored.json` at full size](../views-under-reads.md).

**How it shows.** Six nodes on 32 cores take 500,000 events and 20,000 reads of five views a second. On a quiet host all reads are answered. On a busy one 62 to 84% failed, alerts came 4 to 12 s late, and receipts took 0.4 to 0.6 s at p99.

**Cause.** A late read gets dearer. Its reader asks further owners, each of those asks further owners for tails, and all ask again. That work comes out of the views' share of the cores, and a view that is behind refuses every read.

**What was tried.** [A higher floor for the views' share](../views-under-reads.md#the-pacers-floor) is kept. [A separate share, with early refusals,](../views-under-reads.md#a-share-of-their-own-for-fresh-reads-which-lost) made receipts far worse.

**What is left to try.** Let hedges be a small part of all asks, both in the client and between owners.

**Test.** `FreshReadStoriesTest.readsCostNoMoreWhenAllOwnersAreLate` is expected to fail. Twenty reads cause 21 messages that ask for tails, and 442 while every owner's reading of tails stands still.
