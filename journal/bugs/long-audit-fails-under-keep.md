# A long audit failed on a running cluster with `keep`

It has the cause and the fix of [slow-audit-fails-on-running-cluster](slow-audit-fails-on-running-cluster.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
