# One old row made a free prefix look taken

**Found by** an independent tester of the [leases on prefixes](../leases-on-prefixes.md), which brought it.

**How it showed.** Four horizons after a run, a pipe used its `--id-prefix` again. One row was an hour old. `send` said that another run had just used the prefix, and read no further. With a new prefix it refused that row as `past-horizon`, and saved the rest.

**Cause.** Each stamp was held against the earlier run's lease, which the cluster keeps for six horizons. Any old stamp lies before its end.

**Fix.** No node saves a row that is past the horizon, so its stamp is not held against leases. It goes out if the prefix is free now, and gets the node's refusal.

**Test.** `PrefixClaimTest.aRowThatNoNodeWouldTakeDoesNotMakeAFreePrefixLookTaken`.
