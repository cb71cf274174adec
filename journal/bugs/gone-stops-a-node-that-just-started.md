# `--gone` could stop a named node that had just started

**How it showed.** A named node started while the command ran. A third of a second later it exited, saying that its disk had been declared lost.

**Found by.** The simulator's `NO_HALTS`, in seed 624 at 5c122244.

**Cause.** A holder marks a named voter's newest incarnation as gone, unless it has had a report or entries from that voter in the last second.
But it can learn of a new incarnation before either arrives. Its survey was from before the start, so it marked the new process.

**Fix.** Learning of a new incarnation counts as a sign that the node runs (`GoneMarks`).

**Tests.** `GoneMarksTest` holds back the new process's reports.
