# A node without credentials listened on all addresses unasked

**Found by.** A second reading of [the fix for Debian's loopback name](node-binds-to-debians-loopback-name.md). No release had it.

**How it showed.** A node had no `[security]` and no `listen`, was started with `--insecure`, and its name resolved to 127.0.1.1. It listened on all addresses, where 0.4.0 had stayed on loopback.

**Cause.** `--insecure` was taken as consent to any address. It is consent only to those in the cluster file, which may name a private network.

**Fix.** Only a node or gateway with credentials widens its address by itself. Others need `listen`.

**Test.** `MachineTest`, in its row without credentials, which now passes `--insecure`.
