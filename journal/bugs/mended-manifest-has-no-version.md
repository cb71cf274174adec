# 0.2.0 would have deleted the rest of a piece that this release had mended

**Found by.** Reading. The code of 0.2.0 was then given such a manifest: with `keep` past the piece's head, it listed the objects as garbage, and still led to the tail.

**Cause.** Since [mending](../proof-before-deletion.md#what-follows-a-loss), a manifest may lead to the head and the tail of one piece. No byte had moved, so no test asked for a new version.

**Fix.** A manifest that has superseded pieces has version 2, which 0.2.0 refuses with its reason. All others keep version 1.
Raising `COLD_STORE` itself would have raised the folder's format and that of `/v1/history` too, and shut the audit of 0.2.0 out of every cluster.

The other changes to the store need no version. 0.2.0 never lists `restores/`, takes a signature with a moment in its name for nobody's and signs again, and the marks are only a listing.

**Test.** `ColdLossTest.aManifestThatWasMendedHasAVersionThatEarlierReleasesRefuse`.

**Cost.** 0.2.0 can't read or audit a series in the store once this release has superseded some of it, by mending or by an accepted loss.
