# One command to recover

## The problem

An operator had `adopt`, `restore --accept-loss`, `restore --cold`, `members remove --gone --accept-loss` and `touch lanes/seal-*`. Each took one story on trust, and had its own guard: a node's code, a flag, or none.
Only one showed its cost first. `--accept-loss` could be pasted from a runbook, and then accepted whatever was lost by the time that it ran. The manual needed 2,600 words to say which to use.

## Options

| Option | Outcome |
|---|---|
| The command picks the plan, and asks for one code | Dropped. A moved folder and a backup have the same bytes, and a reverted disk looks healthy. A wrong pick either loses events in silence or makes windows incomplete for nothing |
| **It lists all plans that fit, and carries out the one that is named** | Chosen |
| The nodes draw each plan's code | Dropped. Stopped folders and a cold store have no process that could |
| **The code is a hash of the plan, its nodes, and the facts behind its cost** | Chosen. It needs no state, and no new call |

## What goes into a code

| Plan | Facts | So the code ends |
|---|---|---|
| On stopped folders | Each folder's change time and the serial of its seal | once a folder is marked, adopted, started or copied again |
| `moved`, running | The nodes' own codes | with the adoption, or a restart |
| `cold-store`, running | The code of the waiting node that was asked | likewise |
| A loss, running | The members' addresses, the number of accepted losses, the lanes at risk, the hour from which they are, and who would be removed | with the record, or if other lanes come to be at risk |

The exact times at risk are shown, but are not in the code. They can move while nodes learn from each other, so such a code might never be accepted.
The first version had neither the addresses nor the hour. Two unrelated clusters then showed the same code for `backup`, so that of a drill would have fitted a real loss.
A code is no secret, and a script can read it from `--json`. It only ensures that a word which was given for one cost is not taken for another. It is checked when the run begins: if a further disk is emptied while the run waits for its node, that is accepted too.

## Smaller decisions

- `members remove --gone` stays. It loses nothing, and refuses if it would.
- The HTTP calls stay. They are the steps that each node takes, and the command is what ties them together.
- `reverted` marks a folder as an *old* copy. `touch` made it a plain copy, for which the next listing would have offered `moved`.
- For running nodes, `reverted` at first fitted only a lane that had gone back. Clause 110 of `check/run` then failed: its two holders had noticed the revert by their notes, and waited as copies. It now fits those too.
- A finding of its own for that mark was written first. It changed the seal's released format only to change a sentence, and was taken out.
- The listing offers `lost` only for nodes that the diagnosis blames. So it offers none from the small side of a cut, and none for more than eight nodes. Naming them still works.
- Looking at a stopped folder takes its lock. So the command passes over a local node whose process exists, which may be just about to take that lock.
