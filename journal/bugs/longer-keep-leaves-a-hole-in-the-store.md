# A new store took what an earlier `keep` had removed for missing

Found by an independent tester of [the fix for a short `keep`](one-short-keep-empties-the-store.md), which had brought it in.

**Seen.** A cluster got `cold` and a longer `keep` at one restart. The store's audit called the removed start damage, and a restore called it incomplete. After one failed first manifest, uploads never began.

**Cause.** That fix let only a node's present `keep` move the store's start. No node's had passed what the earlier one had removed, so it stayed a hole, and no node had "all that the store lacks".

**Fix.** A node states both where its copy starts and how far its own `keep` has come. The second decides what the store deletes. The first moves the store's start too, but only over positions of which the store has nothing.

**Test.** `ColdLossTest.aNewStoreBeginsWhereAllNodesDo`.

**Cost.** One more boundary in a message between nodes.

**Since 0.4.0** [an agreed removal](../agreed-removal.md) has replaced this fix, and its tests hold the new rule.
