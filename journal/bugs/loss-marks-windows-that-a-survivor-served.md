# An accepted loss marks a few windows that a survivor still served as final

**Open.** No fix was tried, and it has no test yet.

**How it shows.** One of four nodes is cut off during a change of placement. The other three are emptied, and the loss is accepted. Two windows of 100 ms become incomplete before the time up to which the survivor had shown its finals, less the usual margin.

**Found by.** The simulation, with seed 5205176 at 7481fe0c.
That seed first breaks `MEMBERS_AGREE`: the end of a move is lost behind a lost statement, and [the check allows only one of the two](checker-forbids-losing-the-end-of-a-move.md).
With that allowed for one run, it breaks `INCOMPLETE_ONLY_WHERE_LOST`. The check itself was not changed.

**Cause.** Not traced. The record has a second, earlier span, which by reading comes from `Remains.incompleteWithout`. The survivor may have had those windows in memory only.
