# One record for an accepted loss

[docs/internals/accepted-loss.md](../docs/internals/accepted-loss.md) has the protocol. This is why it looks as it does.

## The problem

Up to 926ea8bf, `--accept-loss` *forced* each stranded lane by itself, while relays and owners kept running. Owners then held events that no lane had any more, and could not tell which, since feeds don't say whose an event is.
Each fix taught one more part to forget or withhold something. On real processes, with default settings, that release still showed:

| Schedule | Result |
|---|---|
| Two holders lost, and the owners that had the last final | A final of 1700 became a final of 600 |
| All three holders lost, and a resend | Three owners gave finals of 5, 5 and 1205 |
| Two holders lost, and a resend | One payment was final in two windows. The audit printed the "lost" event from three archives |

The last row showed the waste: the cluster gave up events that it had.

## Options

**Go on mending the forced change.** Its last state is 63ea133d. It has no moment at which all nodes agree on what is lost, so every reader of lanes needs its own rule for the time in between. Rejected.

**A label alone:** cut the lanes, and call everything incomplete from the cut on. That is safe, and the smallest. But a lane that loses all its holders would make the whole history incomplete, though every archive is intact.
A lagging survivor would turn true finals into smaller incomplete results. Not built.

**One record, installed under running engines.** Lanes, feeds, relay backlogs, snapshots, history copies and owners would each need a step from one record to the next. Not built: that is the old design's list of parts.

**One record, and a restart into it.** Chosen (db488ce4). A start from the disk is the best-tested path that the engine has, and a record that never changes during a run needs no rule anywhere else.
It costs one broken connection for each client, in a cluster whose finals were stalled anyway.

## Smaller decisions

- **Restart the engine, not the process.** Local clusters have no supervisor. The old engine's disk calls are shut out (`FolderDisk.reopen`), so it ends as a kill would end it.
- **The salvage goes into the ended lane.** In the record it would be on every node, and may be gigabytes. In a lane with a new id it would change the layout, since a lane has its home's number.
  In the same lane, history copies it, `keep` removes it and the audit reads it, with no new code. Entry numbers are used again, which the epoch makes harmless.
- **A lost past is one lost entry.** Gaps that nobody waits for already existed. So only about two horizons are salvaged, however much the lane lost.
- **The new holders begin at the same committed entry.** A forced lane needed blank voters that could still be admitted, and a first leader with every vote. Now no election happens before the logs agree.
- **Uncommitted entries are read for their events, and not kept as entries.** The first plan kept the best survivor's whole log, as the forced change had. But a deposed leader's log may have events in windows that are final without them.
  They are taken only for times of which no owner has everything.
- **A recent gap ends a lane too,** even one with a quorum. Its events may be only in owners' memory, and a lane takes nothing behind its frontier.
- **The lane resumes at the owners' frontier,** not at the present. The present was needed to keep new events out of windows that had been final. The label does that now, and producers' holds survive.
- **The nodes coordinate, not the command.** A frozen cluster saves nothing, so it must not depend on somebody's terminal. The simulator also runs the very code that users do.
- **Incomplete windows are the same for all partitions.** One partition without a surviving owner then marks all. Views and listings span partitions, so they would have needed the union anyway.
- **Owners give the events of all lanes.** Subtracting those that lanes still have would need running feeds. The salvage is therefore about as many times too large as there are lanes.

## What the checks found

The model's first run broke an invariant. A live node had been named as gone, and committed an entry with a named disk that came back, after the fence. No protocol can see that, so the guarantee says that the machines which were given up have stopped.
With that assumption five searches hold, at 0.1 to 2.9 million states, in about a minute of CPU. Each of eleven variants without one rule fails.

`lane.pml` lost its forced change. Its variant `WITHOUT_HEARING_SOME` failed only after one. At the same bounds without it, the model fails with the rule too, because three losses overlap, so the variant proved nothing and was dropped.

The old stories ran on the new code with their expectations changed from 503 to `incomplete`: 123 of 137 passed at once. One failure was the code's: it asked for `replicas` running nodes even if only older history was lost.
Three came from a change of meaning. Putting back two disks that had been given up used to pass unnoticed, and is now a second loss, since they may replace disks with newer entries.

A reader found that a backup from the middle of the steps would put its old fence in force, with no operator, and so make the time since final. A folder that is found to be a copy now forgets its part in an unfinished record.

## On real processes

None of the three schedules above changes a final any more, or counts an event in two. In the second, all three owners give the same incomplete 5, and the earlier 1200 stays final.

One run under load had five nodes on four cores, and 50,000 events a second for 90 s. Then three disks were lost, and with them two whole lanes.
From the freeze to the record took 1.4 s, for about 4 million salvaged events. Finals flowed 8.2 s after the command began.
Every node counted all 4,500,000 events, no earlier final had changed, and the audit passed. The salvage has not been timed on a large cluster, or over long distances.

## Size

The forced change, its gate, the lost, unseen and withheld times, the pooling of proposals and history's own epochs are gone. The package `loss` and its helpers in `lane` are larger than those were.
The gain is that no running part has a state for a loss.
