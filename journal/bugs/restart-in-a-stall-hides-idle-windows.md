# After a restart in a stall, old windows without events gave 503

**Found by** an independent tester of the core, on real processes.

**How it showed.** All nodes had restarted, and one was missing. An idle key's old window, and the list of any window with an empty partition, gave "has not heard yet when the cluster began" for as long as the stall lasted.

**Cause.** A node believes the cluster's start only once it has heard of every lane, since an emptied node offers a start of its own. Until then it withheld every empty answer.

**Fix.** Such an offer can only be too late. So a final of a window after it is given. Earlier windows, and provisional zeros, wait as before.

**Test.** `HonestAnswersTest.anIdleKeysOldWindowIsReadThoughAllHaveRestartedAndOneIsMissing`.

## A second reading

Three real nodes were killed, and two started. In 285 answers, busy and idle keys had the finals that they had before. Windows from before the cluster gave no zeros, and neither did any read once one of the two had an empty disk: none of those was answered within a second.
By reading, a false zero would need an offered start that is too early, and that would mislead a node that knows the start just as well.
