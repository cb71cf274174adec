# After an accepted loss, all that a cut-off survivor had missed was read as final zeros

**How it showed.** One of three nodes was cut off for 50 s while the others saved events and gave finals. Those two then lost their disks. After `--accept-loss`, all those windows were final with sum 0.
The command had named those times, so Agreement no longer held for them. But P80 promises that lost history is never read as zeros.

**Found by.** Reading, while [lost-lane-read-as-final-zeros](lost-lane-read-as-final-zeros.md) was fixed.

**Cause.** The lost windows ended where the forcer had heard that finals had come, or where it had started. To a node that is cut off, a cluster that runs on looks like one that has stopped.

**Fix.** Finals can go on unheard only if the lost nodes are a majority of every lane. Then no lane saves anything while the survivors wait, so those windows can be withheld without giving up a surviving event.
If a survey shows no lane with a majority, a forced lane also names all windows from [the survivors' last events](window-of-the-cut-is-final-zero.md) until the operator's word, or until all named nodes had been started anew (`UnseenWindows`).
The survey decides that, and not the directory, which misses the stand-ins that have been seated since the node started. Until a survey has every member that was not named, or shows a majority, no lane is forced.
A first try lacked that wait, and gave zeros if a second survivor answered late. It also withheld the windows after the new starts, and so broke clause 47 of the promise check.

**Tests.** In `GoneDisksTest`: `aVoterThatWasCutOffDoesNotVouchForWhatWasSavedMeanwhile` and `norDoTwoThatWereCutOffInTurn`. `whatALaneWithAMajoritySavesInTheStallStillCounts` guards against giving up too much.
The random simulation tells its nodes without a survey, so only such stories come here.

**Cost.** If no lane keeps a majority, as whenever three nodes lose two disks, the windows between the loss and the command or the new starts give 503 for good, also if the cluster really stood still and they were empty.
Streams then end with `lost`, and look-ups beside those windows give 503 as beside any lost ones. If a member answers only after the command has ended, such lanes wait until it is run again. In the peer format, an answer to a survey has the node's uptime.
