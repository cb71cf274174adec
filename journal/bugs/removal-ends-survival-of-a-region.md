# A removal could end the survival of a region, without a word

**How it showed.** Twelve nodes in three regions, with default settings, were shrunk to 4, 1 and 1. Three of a lane's five holders were then in one region. That region alone could confirm an event, and lose it.
Likewise, with `owner_regions=london,tokyo`, removing london left every owner in tokyo.

**Found by.** Random changes to 3,000 odd clusters, comparing what each survived before and after: 97 removals lowered it.

**Cause.** The rule counted only the nodes and regions that would be left. That is enough for three holders, but five need two nodes in each of two regions, or more regions.

**Fix.** `ChangeRules` works out the layout that a removal leads to, and refuses if that outlives fewer regions than both the present one and `survive`.
Settings from before `survive` keep the old rule, since their folders hold removals that it accepted. 2,500 random histories of those give the same holders, owners, rows and verdicts as in 926ea8bf.

**Tests.** `PlacementTest.aRemovalThatWouldCrowdMostHoldersIntoOneRegionIsRefusedUntilThreeWillDo` and `aNamedRegionMayBeGivenUpOnlyWhileEnoughOthersComputeKeys`.
