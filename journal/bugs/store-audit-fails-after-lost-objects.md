# `stored_before` passed history that the cold store had lost

**How it showed.** The store lost objects whose files the nodes still had, and each disk was then emptied in turn. `POST /v1/cold/upload` was repeated until `stored_before` had passed the last event, and the cluster was stopped.
`audit --cold` exited with 1, since the store lacked objects of all three lanes. An operator who had discarded the disks then would have lost those entries.

**Found by.** Clause 150 of `check/run --seed 3`, once. It then failed in three of three runs in which the lost entries came just after a multiple of 180 s on the clock.

**Cause.** `stored_before` went by the manifest alone. A node looked for a file's objects only when that file was due to be deleted, which is after a day by default.
A lane's file closes at each multiple of 180 s, so it was luck whether that came before the clause ended.

**Wrong guesses.** That emptied nodes had left the entries to the store, and that a recent change was to blame. After each failed run, all three new disks had the first lane's file with those entries, and no node had noticed the loss. So `whole` was true.

**Fix.** The request makes the node list the objects of all that its disk has. Until that ends, `stored_before` goes no further than the time of the previous such listing. Nor does it pass what is suspected or known to be lost, until that is uploaded again.

| Other option | Against |
|---|---|
| Hold `stored_before` back wholly during each listing | A caller who repeats the request might never see it pass |
| Have the patrol list local files too | It costs requests in every round, and proves nothing at the moment of the stop |
| Read everything back | Each holder would download a day of history for each request. `audit --cold` does that once, and the manual now asks for it, since no listing shows damage within an object |

**Cost.** After a request, `stored_before` is null or earlier for a moment. A listing takes about one call for ten pieces, or 50 for a day of one series (computed).

**Test.** `HarmedColdStoreTest.aRequestedUploadEndsOnlyOnceLostObjectsAreReplaced`, with and without new disks. Clause 150 holds in three of three runs at the same point of the 180 s.
