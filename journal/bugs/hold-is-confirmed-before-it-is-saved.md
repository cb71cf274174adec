# A hold was confirmed before it was saved

**Found by.** An independent tester of the known limits, on real processes.

**How it showed.** A node was killed just after it had confirmed a hold. It started without it, and refused an event at the held time as `frontier-passed`.

**Cause.** Holds were written at most every 200 ms, and no reply waited.

**Fix.** Changes are numbered. A reply, over HTTP or the binary protocol, waits for the change that placed its hold or last moved it back. So does a repeat, or a move forward, that comes before that is durable.
Any other move forward is answered at once, since an older hold keeps the frontier further back.
If the disk needs over 5 s, the call gets `unavailable`, and a new hold is taken away. Its producer goes to another node, and would leave it to stall finals.

**Cost.** A new hold takes one write of a small file, and up to 20 ms more if another has just begun. A node that can't write that file takes no new hold.

**Tests.** In `HoldsThroughRestartsTest`: `aConfirmedHoldOutlivesAPowerCutInTheSameMoment` and `aDiskThatCanNotSaveHoldsRefusesNewOnesAndStillLetsOthersMoveOn`.

## A second reading

On a real node whose syncs took 0.7 s, a move back took 2 s and a new hold 4 s. With 3.5 s, or no room for the file, they got 503, no new hold was left behind, and finals went on. A move forward waited only after a move back that was not saved.
