# How does a restore get the operations' keys back?

## The problem

[A file counted twice after a restore](bugs/file-counts-twice-after-a-restore.md). The table has up to 128,000 uses. At the 3.3 MB that [32,000 took](keys-of-operations.md), that is about 13 MB.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Against |
|---|---|
| Answer "unsure" for the stretch that is not known | `send` would refuse every new file for 7 days after a restore |
| Read the stored lanes again | That is a week of all events, and `keep` may have removed them |
| Put the table into the description | Every manifest carries a copy of that |
| Put it into the record of the loss | It needs no new format, but records are kept for good, and are in every description |
| One object for each stretch of time | Uploads are small, but a restore reads thousands, and a key that is used again keeps old stretches alive |
| **Whole copies, named by their newest use** | Chosen |

## The design

A table that has a use has all earlier ones. So any node may write one, the first name in a listing is the best, and nodes need not agree on anything. The newest three stay.
An uploader reads the newest back at every 16th manifest, and replaces it if it is damaged.

A running parent goes on writing its table. A child takes only the uses from before its fence, since later ones would name files whose events it does not have.
Uses just before the fence may name events that were lost. `send` looks every event up again after a loss, so those do no harm.

Waiting on a damaged table was first rejected, which [let a file count twice](bugs/damaged-keys-count-a-file-twice.md). The cost is that a node that waits for keys does not move the mark up to which `keep` may delete its lanes.
