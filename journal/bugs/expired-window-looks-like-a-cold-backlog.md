# An expired window looked like a backlog of the cold store

Seeds 910014 and 910096 of `simulate --cold --disasters` had `keep=1s`. Two owners had removed a window before it was uploaded. The third still had it, since files go whole.
It waited for a second author, and reported a growing lag. Nothing that is kept was missing.

A window now needs no second author once this node's `keep` has passed it and all other owners have removed it. `ColdSyncTest` covers it.
