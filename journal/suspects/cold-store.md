# Suspects in the cold store

| Suspect | Outcome |
|---|---|
| All holders of a series stay on a moved store's old URL | Shown in simulation, and [fixed](../bugs/node-on-old-store-deletes-its-files.md) |
| `uncomputable` ignores the manifest, and removes archives that the store has | By reading it shares [a cause](../bugs/one-short-keep-empties-the-store.md), and has the same guard now. The test covers lanes only |
| Files that were given up before a crash are deleted long after | Shown in a test, and [fixed](../bugs/files-deleted-on-a-stale-listing.md) |
| A file that was set aside is deleted once its gap is left to the store | By reading. Such a gap now needs a read-back and a shared store. It has no test of its own |
| A loser's objects outlast `keep` after a failed sweep | No loss. A sweep now also covers the manifests with nearly the same number |
| A sweep deletes older manifests while the newest is damaged | By reading. There is no sweep on a damaged manifest now |
| A lost page stops all uploads once `keep` reaches it | By reading. It now expires like a piece |
| A server that lists out of order hides the newest manifest | By reading. Their numbers are sorted now, and the manual rules out directory buckets |
| `stored_before` stands still after all objects are deleted under running nodes | As meant: a manifest is missing, and status says so. The manual now has the way out |
| Recent gaps are left to the store while peers are silent, and never copied back | Still so. No copy is deleted on that claim, and a read of it may be slow |
| One worker uploads all series in turn; no credentials by web identity | Not tried. Neither loses data: files stay, and status says why |
| `audit --cold` fails for objects whose loss was accepted | Shown in a test, and [fixed](../bugs/audit-fails-for-an-accepted-loss-in-the-store.md) |
| 0.2.0 on a store that this release has mended; changes to the store without a new version | Shown on the code of 0.2.0, and [fixed](../bugs/mended-manifest-has-no-version.md) |
| Damage within an object is found only when it is read | Still so, and no read gives wrong bytes (`ColdLossTest`, `ColdAuditTest`). The audit finds it. A patrol that read as fast as the cluster uploads would take 13 months for 13 months, so none was built |
| `cold-store-only-copy` | [Fixed](../bugs/cold-store-only-copy.md) as far as another copy exists |
| `whole` with damage that no read has found | By reading, still so: no node can know it sooner than it reads, and `history_scrub` says how far that has come. A disk without a free block forgot found damage at a restart, which is [fixed](../bugs/whole-despite-damage.md) |
| `keep` is late by two horizons | By reading, [as before](../bugs/keep-late-by-two-horizons.md). It keeps data longer, and gives no wrong answer |
| A long history over a far link is copied one request at a time | Not tried. It costs time only |
| Reads of old view windows are slow with `keep` | Not tried. It costs time only |
| `simulate --cold` misses a recovery, as seed 332 once did | No such miss in seeds 101 to 400, nor any violation in seeds 1 to 60 with `--disasters`. Three other seeds failed, as below. Each fails alike at 7d5efe34 |
| Seed 133 of `--cold`: finals wait for a node that has not started | [The schedule was wrong](../bugs/simulator-overlooks-the-note-at-a-start.md) |
| Seed 157 of `--cold`: a list is `Removed` where nothing should be | [A bug, which is fixed](../bugs/raised-keep-leaves-finals-removed.md) |
| Seed 242 of `--cold`: a node is `whole` with a bad sector in a lane's file | [The check was wrong](../bugs/simulator-reads-a-handover-from-the-disk.md) |
| Reads from the store claim no memory | Shown on a real process, and [fixed](../bugs/cold-reads-exhaust-heap.md) |
