# The benchmark's check called events lost and doubled, since it could not settle its doubts

**Found by.** An independent tester at full load on separate machines, at a7b1cbc49. Two runs in parts failed the check, with as many events "lost" as "doubled", and more unresolved. A trace laid that to the check, on small runs whose every attempt was compared with the audit's records.

**Cause.** A part looked up the events that got no receipt, and three things were wrong with that:

- One event spoke for its batch, but a node refuses single events by key or partition, which a lost reply hides.
- An event that was never saved was asked about for ever, since a final "not found" was ignored.
- It kept 1,024 look-ups open for a second each, during the load. Old look-ups then nearly all failed, and they delayed the subscribers that were being timed.

**Fix.** It asks about every event, after the load, 64 at a time and for up to 30 s, and takes a final "not found". What is left goes into the part's file. The merge then searches the lanes for just those events, with the code that a run on one machine uses, or else fails as `unresolved`.
Both ways only add to the receipts, so neither can explain away a saved event that a final lacks.

**Not shown.** The two runs at full load were not repeated.

**Test.** `DoubtsTest`.

## A second reading

Three runs had six parts, six nodes, shedding and a kill, on three cores. In the first, look-ups settled 8,474 doubts. In the second, 402 were left, and the merge settled them by `--url` and by `--data`. Neither had a wrong result.
The third had one event that no part had sent, and left 3,299 in doubt. Without the lanes the merge failed as `unresolved`, with 636 "lost" and 673 "doubled". With them it found just that one.
