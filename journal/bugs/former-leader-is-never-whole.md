# A former stand-in was never whole again after the cluster had grown

**How it showed.** A stand-in was elected while most of a lane's holders were new, and later gave the lane back. Two nodes joined the four, and two of that lane's holders restarted.
The stand-in then said that the lane saved nothing until most members had answered, and was not `whole`. The lane worked.

**Found by.** The simulation, with seed 5503088 at fbd5c21b. It was not tried on real processes.

**Cause.** A poll for signs of a rollback ends with the first message of another leader, which a leader that removes itself never gets. Its three answers were no longer those of most members.

**Fix.** Only a voter reports that it waits for answers.

**Test.** `FormerLeaderTest`. Two of its four cases failed before.
