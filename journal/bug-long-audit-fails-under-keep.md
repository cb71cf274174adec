# A long audit failed on a running cluster with `keep`

It has the cause and the fix of [slow-audit-fails-on-running-cluster](bug-slow-audit-fails-on-running-cluster.md).
