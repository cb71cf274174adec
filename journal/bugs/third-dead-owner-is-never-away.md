# Once half of the regions were dead, no further node counted as away, and some keys were not served

**How it showed.** Of six nodes, a key's three owners were killed 10 s apart. The lanes replaced each, and new finals flowed. But an old window of the key gave 503 on all survivors,
and no read set off its computing, until `copy_delay` was over. The same cause could stop a key's new finals too: in a simulation of twelve nodes, three regions died in turn, and then
the key's three owners in the other regions. Every lane worked, but no stand-in took the key on. No answer was wrong, and nothing was lost.

**Found by.** A tester who killed real processes one after another. The second case was found by reading the cause.

**Cause.** A node that did not hear most regions took itself for cut off, and `FailureDetector` judged nobody. Lanes replace a silent holder by their own evidence,
so they can go on in half of the regions or fewer. But stand-ins for owners follow the detector.

**Fix.** A node also judges a peer once the cluster's frontier has moved to `away_after` past the last news of that peer, and gossip has had half as long again to bring news.
Then every lane has had a quorum since, and this node has heard of it, so it is not the one that is cut off. On a side that lacks a quorum of any lane, the frontier stops at the cut,
and nobody is judged, as before. `inTouchMicros`, which decides whether a node may take itself for up to date, still needs most regions.

Letting a stand-in compute for a reader whenever the owners are merely silent would have mended only the first case, and would have set cut-off nodes to work.

**Test.** `StandInOwnersTest.anOldWindowIsComputedThoughItsOwnersWereHalfOfTheCluster` and `finalsOutliveOwnersThatDieAfterHalfOfTheRegions` fail without the fix.
`HalfClusterTest` checks that a node which is cut off still blames nobody: with a frontier that stands still, is old or is ahead of the clocks, and when the cut heals.

**Cost.** No message or format changes. With half of the regions silent, a verdict takes one and a half times `away_after`, plus the frontier's lag.
While some lane has no quorum there, nobody new counts as away, since that looks the same as being cut off. A hold needed [a further fix](hold-delays-stand-ins-for-half-the-cluster.md).
