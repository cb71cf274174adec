# How does a loss know that it has the right cold store, and that nobody else has?

**Problem.** A record cuts the store's history for good. It was made from whatever the coordinator saw, so [one missing mount gave up everything](bugs/restore-cold-gives-up-all-history.md).
And [a rehearsal with the live URL](bugs/rehearsal-shuts-out-the-live-cluster.md) shut the running cluster out. No option was timed: they differ in what they lose.

## Do all see the same store?

| Option | |
|---|---|
| Each report has the store's state, and all must be equal | Frozen nodes go on uploading, for hours if `cold` was only just set. They might never agree |
| The coordinator writes an object that all must see | A full store would stop finals after every loss |
| The coordinator must see at least what any node sees | That keeps the record right. But a node with the live store would write a rehearsal's record there |
| **The coordinator lists before and after the others, and their listings must lie between** | Chosen. It only reads, and uploads don't disturb it |

A listing has the newest manifest's number for up to 32 series, and the nodes that have signed. The signatures tell apart the folders of missing mounts on several machines, whose manifests may have the same numbers.

## Does the cluster still run?

[A new identity for each restore](a-new-identity.md) has since replaced all from here on.

| Option | |
|---|---|
| Watch the manifests for a period | It needs nothing of the running cluster, so it would protect 0.2.0 too. But a period is up to three minutes, and a stalled cluster uploads nothing |
| Running nodes write a heartbeat | It costs a write and a delete each time, and fills a bucket that has versioning |
| A restore writes under a new prefix, and reads the old one | That alone would protect a stopped cluster. But `keep` could never delete the old prefix, and the audit and the next restore would have to choose between two histories |
| **The restore leaves a claim, and running nodes refuse it** | Chosen. A running cluster only lists one small folder |

Only a restore asks, in which no participant has a current copy of a lane. Other losses go on beside nodes that were given up and still run, as they must.

**Two wrong guesses.** The refused nodes were first meant to ask again until the cluster was gone. A forgotten rehearsal would then have taken over at the next planned stop.
And nodes that could not write their claim [went on without it](bugs/rehearsal-takes-store-if-its-claim-fails.md), so that a full store would do. They now go on, and [only read](bugs/restore-waits-for-a-full-store.md).

## A cluster that gives no answer

These were thought through for [a cluster that is only stopped](bugs/rehearsal-shuts-out-the-live-cluster.md). None was built.

| Option | Against |
|---|---|
| Each restore begins its own chain of manifests, whose first leads to the old objects | Both clusters could upload. But either one's `keep`, cuts and mending delete objects that the other reads, and old machines would no longer be fenced after a real restore. The next restore would have to choose a history |
| A returning cluster claims the store back | Old machines that boot while the restored cluster is stopped would supersede the only copy of its history. That turns a stall into a loss |
| A restored cluster only reads until a further command | After a real restore by the steps of 0.2.0, nothing would be uploaded. A rehearsal of those steps would include that command |
| Only nodes at the old addresses take the store | A rehearsal in a network of its own has those, and a real restore may not |
