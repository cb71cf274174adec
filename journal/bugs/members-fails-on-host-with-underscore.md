# One host with `_` in its name made `members remove --gone` fail

**How it showed.** A cluster with the host `db_1` was founded, and became whole. After another node's disk was lost, `members remove --gone` ended with `unsupported URI`, whichever node was asked. That broke P79.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** `HostPort` takes names in which Java's `URI` finds no host. The commands and the Java client put client addresses into URLs.

**Fix.** Such a client address is refused wherever one comes in: by `init`, `members add`, its call, the call that gives a node a new address, and the cluster file. Peer addresses are never URLs, and may keep such names.
Serving them would have needed another HTTP client, and Java's TLS refuses them as server names too.

**Test.** `ClusterFileTest.aClientsHostThatNoUrlCanHaveIsRefused`, and `NewAddressTest`.

**Cost.** A cluster file with such a client address no longer loads. Addresses may change at a restart, so write another name for that host, or its IP address.
