# Suspects: an attack on the owners' memory fixes

| What was suspected | Verdict | Evidence |
|---|---|---|
| `keep` deletes a file during a look-up's search, and the owner answers 410 for an event that it still keeps | fixed | [keep-during-search-gives-410](../bugs/keep-during-search-gives-410.md) |
| A mark is changed on a slot that has spilled, and is lost | dismissed | Only the slots of stored windows spill. A copy is dropped only by one that does not follow it, and none comes before the frontier. A copy is marked as forgotten only from the frontier on. A preview stores nothing, so it spills no slots |
| Spilled runs of ids or slots lose a copy, so that a repeat counts | dismissed | 10,449 random runs of one owner gave the oracle's answers, with the sizes of runs, pieces and lists cut to a few, and with faults, damage and restarts. A planted loss of a run failed 4 of 97 |
| A snapshot lacks copies when pages were opened out of the order of their windows | dismissed | In 2,193 of those runs, 127,586 snapshots had every copy, while all stored windows left the list. A planted fault of order failed 17 of 102. So cut, the simulator passed 300 seeds |
| A piece of the scratch file is freed while a job reads it | dismissed | Slots are freed after all running jobs. Ids are read only by the loop, which has let go of them, and by the worker that frees them, in order |
| One of the 32 turns to copy an archive is never given back | dismissed | A turn ends when its request is overdue or its write is over, and every series that has been loaded is ticked for good |
| A delivery that is amended gives a frontier before its events | dismissed | Only the last task is amended, and only if no event has been gathered since |
