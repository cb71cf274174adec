# The Java client took another cluster's node for its own

**How it showed.** A node's address came to lead to another cluster with the same names and settings. The running client reconnected,
and got `saved` receipts for events that counted only there.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The fingerprint in the greeting covered names, regions and settings, but not the cluster's `id`.

**Fix.** It covers the `id` too.

**Test.** `AnotherClusterTest`.

**Cost.** The fingerprint's value changes, so a client that runs across this upgrade must be restarted.
