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
