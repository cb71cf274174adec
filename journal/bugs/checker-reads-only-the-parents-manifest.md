# The simulator judged a node with a new identity by its parent's manifest

**How it showed.** Seed 402 with `--cold`: a node had left a file to the cold store, though one of its objects was missing.

**Cause.** The check was wrong. The nodes had uploaded their parent's lost piece again under their new identity, and then deleted their files. The check read only through the parent's manifest.

**Fix.** `ColdStoreHarm` excuses a node with a later identity if all that it has left to the store reads back through that identity's manifests.

## A second reading

The seed fails with the old check and passes with the new, on the same engine. With an engine that deletes files without reading them back, the new check still failed 3 of the 9 seeds that were run, and 402 was one of them.
