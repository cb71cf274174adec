# Data that can't be read, and data that is called removed

The journal's many segments, and the archives' own survey of removals, have since been replaced by [chunks](chunks.md) and [one history](one-history.md).

An outside review found two ways to lose history with no alarm. Its figures are not our own: on folders of an older build, a
final of 1200 became 0, and with `keep = 0`, a 410 spread from one stand-in to every owner. `audit` passed both times.

## Where the format's version is kept

| Option | Outcome |
|---|---|
| Raise the byte that `lanes/cluster` already had | Not enough. A start writes that file again if it is damaged, and would then set the older logs aside |
| Refuse a folder whose `lanes/cluster` is damaged | One flipped byte would need an operator, where today it mends itself |
| The name of an empty file, made before any other | Tried first. The lanes' random faults delete any one file, and the node then refused to start |
| Both the byte and the name | Chosen. Either is enough. A folder with logs and neither is refused |

A file's name outlives a wrong disk key, though. The [outside check](independent-check.md#the-latest-run) filled every
file with noise, and the nodes believed the name. They set their logs aside, but replaced the other files, which may be the last record if
no holder can read the logs. We could have set each kind of file aside, but every file added later would then need that too, and the node
would still run on a disk that is probably the wrong one. So a start is now refused if neither `lanes/cluster` nor any record of the logs
can be read. One sound record is enough, so scattered damage still mends itself.

Nothing forces a developer to raise the
version. If one forgets, the logs are set aside, and the rules below make finals wait.

## When every holder has set its log aside

We guessed that it was enough not to found a lane anew. Tests showed two more ways in. A newest segment with no readable
header at all looked like one torn write, and was cut off without a copy. So a start now also believes `lanes/synced`, which
is synced once in each process. And logs that were damaged in the middle looked like three old disks, so the lane went on from
the longest. So a start now reads the headers that are left in what was set aside, and the node backs no log that ends before
a committed entry among them. That costs nothing while any holder has the entry. It can't see entries whose own headers, or
those of all later records, are destroyed on every holder. That is beyond the one lost disk that we promise to survive.

## Who may call a window removed

A node took the word of two others: the archive that it copied from, and the holder that fed it. Both now only leave a gap.

| Option for a gap that nobody can fill | Outcome |
|---|---|
| Wait until `Retention` passes it | Each node counts running time to within 1 part in 32. With a `keep` of 90 days, a new node might not be whole for nearly 3 days |
| Believe the others once all have removed it | One wrong `keep` on the only owner that is up would still spread |
| Call it removed once a recomputation has found the events gone, and the node's own `keep` has passed it by the clock | Chosen |

That left a node which had run with a short `keep` without those windows for good, and a node that was added after `keep` was raised
looking for windows that nobody has. So a start now takes back any removal that the present `keep` does not justify, and the start of
history is [given up](../docs/internals/storage.md#what-counts-as-removed) once every member has answered that it has neither the windows nor
their events. Recording that as lost history was not chosen, since lost windows give 503 and need an operator's word.
