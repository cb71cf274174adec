# `--accept-loss` gave up the whole past for a joining node that had never run

**How it showed.** Six nodes, and a seventh that had been added and not started. The three owners of a key lost their disks, and the operator named them and the seventh.
The command named only the last seconds. But every earlier window of that partition gave 503, although all of its events were in the lanes. The same happened if the seventh was started after the loss, and not named.

**Found by.** A tester who attacked accepted losses during changes to the members, on real processes.

**Cause.** The joining node's lane had never been founded. It was forced like a lane that has lost all its copies, which gives up all time until then. It was not reported as at risk, so the command did not name it.

**Fix.** A joining node's lane of which no configuration is known is not at risk, and no other node forces it (`ForcedChange.isUnfoundedJoiner`). Finals don't wait for it.
At first its home did not force it either, which was [a regression](joiners-never-join-after-accepted-loss.md). It now does, and gives up no times.
If only the lost disks knew that the node had become active, the others count its lane once they judge that change. Finals then wait for it, and it is named and forced like any other.
Letting another node force it with no lost times was rejected, since in that case its events would be read as zeros.

**Test.** `LanesWithoutEventsTest.aJoinerWhoseLaneWasNeverFoundedCostsNoEarlierWindow`.

**Not covered.** A joining node's lane that was founded, and of which no entry survives, is still given up "from its beginning", as the command says.

**Cost.** No format changes.
