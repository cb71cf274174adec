# Owners in all regions survived less than `survive` asked for

**How it showed.** Nine nodes in regions of 4, 1, 1, 2 and 1, with `survive=two-regions`, survived only one region. So did an uneven older cluster after `configure survive=two-regions`.

**Found by.** The same random clusters as [the removal that ended survival](removal-ends-survival-of-a-region.md), by asking whether the regions allowed more.

**Cause.** `OwnerGroups` puts each node into one group, so the last groups come from the largest region. Nothing looked at `survive`.

**Fix.** `Rebalancer.separateRegions` gives each partition owners in one more region than may fail, at the founding and after each change. Nodes of small regions then compute more.
Settings from before `survive` keep their placement.

**Tests.** `PlacementTest.ownersInAllRegionsSurviveWhatTheHoldersDoHoweverUnevenThoseAre`.
