# A parent that was chosen over its heir lost all of its past

**Found by.** An independent tester of [the fix that heeds an heir](revert-past-a-loss-ignores-the-store.md), on real processes. No release had it.

**How it showed.** Two of three nodes were off while the third gave them up. They came back without it, and their lanes stopped for the heir in the cold store.
The operator went on as the parent, as the manual says. Every window then was `incomplete`, "from the beginning", stored ones too. It showed in 3 of 3 runs, and not without the heir's folder.

**Cause.** The stop was a rollback without a date. Trails date one by an entry that the lane lacks, but here only the heir has any. So each lane was cut back to its first entry.
The fix's own test had no history from before the snapshots to look at.

**Fix.** If an heir is the only evidence, the lane stops with its last committed entry as the cut. A trail or the store can still move that earlier.

**Cost.** None. In the rerun the incomplete windows began about 10 s before the two nodes went off.
By reading, a lane that had also gone back unnoticed before the heir left, and of whose earlier life no trail shares an entry, is now cut too late.

**Test.** `NewIdentityTest.aParentThatIsChosenOverItsHeirKeepsItsPast`.

## A second reading

The case held in a rerun. The remote case was read, and not run. It would be a wrong answer: the windows between the older rollback and the cut stay `final` without the lost events.
They were so before the heir left, too. What is new is that the heir's date wins over a later finding without a date, which alone would have given up the whole lane. A remedy is to mark the heir's date as one that yields to such a finding.

## The second fix

**It was real.** In simulation, a lane's holders were reverted and went on without their only witness. An heir left, the machines were reverted to the parent, and the lanes stopped for the heir.
Then the witness named an entry that the lane lacked. After the operator had chosen the parent, the window of that entry's payment was still `final`.

**Cause.** A stopped lane took further evidence only if it had a date, since any stop used to be either dated by a witness or as wide as can be. Four places relied on that: the merge of findings, the check of a named entry, the search of a trail, and the plan of the record.

**Fix.** A finding says whether an heir is its only evidence. It then gives way to any other, dated or not, and a trail that shows a lack but shares no entry now counts as an undated finding.
So the lane is cut just where it would be without the heir.

**Cost.** A lane's membership has a new kind of finding, so two stored formats rose.

**Test.** `UndatedRollbackTest.anHeirDoesNotDateAnEarlierRevert`. Its case with a witness that keeps its disk failed before.

## A reading of the second fix

An independent tester reran the first case after the second fix, and the stored window stayed final. The four changes were read, and no fault was found. The earlier revert was not tried on real processes.
