# History that no disk has

**The problem.** A new or emptied holder votes before it has copied its lane's past. So a lane can keep its majority while the
only copy of its older entries is on a disk that is then lost. `members remove --gone` looked only at majorities. An outside review
found that it said nothing in that case, and that it even accepted a healthy node. The survivors then looked for the entries for
ever, and never became `whole`. Nothing was measured for this decision: the options differ in what they lose.

## Who can know

A holder knows its own gaps, but not whether a former holder still has those entries. So the survey behind `members list` now carries
what each disk has of each lane, and a node judges `--gone` only after a survey (`DiskLoss`). The command could have merged the
nodes' answers itself, but then a plain HTTP call would have had no such guard. The price is a survey by every node for each call, while
the command runs.

## What to do once the loss is accepted

| option | why not |
|---|---|
| Fill the gap with empty entries | A window that is computed again would come out too low, or as zeros |
| Treat the gap as removed by `keep` | A log is only ever cut from its start, so older entries that did survive would be deleted too |
| Agree on the loss as a change of members | That needs finals to flow, and a recent gap stalls them |
| **Keep a set of lost ranges on every node, which only grows** | chosen |

Nodes merge their sets, so one that is added or emptied later learns of the loss (`LostHistory`). The set deletes nothing, and entries
that turn up are still copied. A feed steps over a lost range and says which times it lacks, in the way that it does for `keep`, and
the owners leave the windows of those times as gaps. A forced lane uses entry numbers again, so a range is tied to how often its lane had
been forced.

**Two wrong guesses.** It seemed enough that owners do not *recompute* windows of lost times. But when a lane had lost all its disks
and began again, owners that had lost their finals too read it from its start, and gave zeros. Now the feed of such a lane says that it
lacks the lane's past. And the first test expected the old windows to be unreadable once two nodes had been emptied and the third lost. They
were still right: the emptied nodes had computed them again from the third node's lanes, before they had copied those lanes. It takes
the loss of the stored finals as well.
