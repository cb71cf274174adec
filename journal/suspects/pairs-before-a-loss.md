# Finals from just before a loss differed from a checker's

**Very probably the checker's.** At 014ff4fd, in one of 18 scenarios of an independent tester's record, two disks were lost and the loss was accepted.
For one window within the lost time, and before the disks were lost, the checker counted 7 answers with more pairs than it expected, 9 provisional results that were too low, and 2 alerts with other values. Two owners gave the same pairs.

That checker learnt from a later export whether a copy without a receipt was saved. After a loss, an export can't tell: it lacks copies that only the lost disks had, and has uncommitted ones that the salvage has kept for incomplete windows.

**The test.** Of three real nodes under load, one was cut off. The other two gave finals, and were killed. Their disks were put aside, the nodes started empty, and the loss was accepted with `recover lost`. The answers from before the loss were then judged in two ways.

| Run | Answers | Saved copies that receipts and the export both lack | Exported copies that were never saved | Answers with too many pairs, by receipts and the export | Wrong answers of any kind, by the lost disks |
|---|---|---|---|---|---|
| 1 | 1,048 | 2 | 15 | 38 | 0 |
| 2 | 1,165 | 0 | 13 | 66 | 0 |

In neither run did a window that stayed final change, and the lost disks had every copy with a receipt. The first record itself is not at hand, so it could not be judged again.

**The rule for a checker.** Judge answers from before a loss by the disks as they were then, and never by a later export. The simulation does so, since it sees every commit.
