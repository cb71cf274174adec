# The Helm chart gave an added node no pod

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** After `members add` and `helm upgrade`, the chart had as many pods as before, and the new member stayed `joining`.

**Cause.** The chart read only `[[node]]`, and an added member is written as `[[joined]]`. Its test had added a `[[node]]` by hand.

**Fix.** The chart reads both lists.

**Test.** `HelmChartTest.aMemberThatHasJoinedGetsAPod`. The test of an upgrade now adds a `[[joined]]` too.

## A second reading

All five cases of `HelmChartTest` passed with Helm 4.2, etcd and the servers of Kubernetes 1.34. None was skipped.
