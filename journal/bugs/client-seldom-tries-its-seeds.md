# A client was slow to find a cluster whose addresses had all changed

**How it showed.** By reading. A client that is out of touch tries one address every 2.5 to 5 s. With 400 nodes, its seeds had their turn every 17 minutes or more.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The seeds stood in one list with all the old addresses.

**Fix.** Every second try goes to a seed.

**Test.** `ClusterMetadataTest`.

**Cost.** Going round the old addresses takes twice as long.
