# While manifests were missing, a stand-in deleted sound pieces

Found by an independent tester of the cold store, on real processes.

**Seen.** An archive's manifests were away for 45 s, and an owner was down. Four of seven stored pieces were deleted.

**Cause.** The stand-in took the series for new, and began again at manifest 1. Its sweeps then took the old pieces for those of uploads that had lost their race.

**Fix.** A node's first review looks for objects of later manifests, as readers did. That can't show a single missing manifest, so a node also deletes another upload's objects, or begins a series that has objects, only if its own disk has all that the store lacks. Nodes whose history is behind a missing manifest are not `whole`.

**Tests.** `ColdLossTest.aStandInDeletesNothingWhileManifestsAreMissing`, with one piece and with several.

**Cost.** A dead upload's objects may stay for good if no node is without gaps during the rest of its ten manifests.
