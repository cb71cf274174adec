# `restore --accept-loss` kept waiting after the cold store had lost several objects

**How it showed.** The store lost some objects of a lane and an archive. The command made a record within a second, and then waited "for the members to record the loss" until it was ended, here after 90 s. Finals flowed. A second run ended in 2 s, with another record.
At other times the first run exited with 0, and the nodes were not whole until a second.

**Found by.** Two independent testers, on real processes, in their stories of [a resend whose first copy is lost](export-counts-a-repeat-after-a-loss.md).

**Cause.** A record gives up only what every holder has found lost, and each node's patrol went on at 32 pieces a round after its first find. One run makes one record, so what was found later needed another run.
The nodes said so only in their answers to the word, which the command does not read.

**Fix.** A node that finds a loss in the store lists all that it has left there, of every series, at once. If the store turns out to have lost more than a run's record has, the nodes refuse that run. The command exits with 1, and says to run it again.

| Other option | Against |
|---|---|
| The survey for the record lists every object | All nodes stand still meanwhile, and 13 months are 190,000 pieces a series |
| The command makes further records by itself | It would give up events that the operator was never shown |
| The command ends whenever entries are missing after its record | They are also missing while `restore --cold` learns what the store has |

**What remains.** Damage within an object shows only when it is read, and the listing of a long history takes time. So a loss may still be found after the command has ended. It then needs another run, and the nodes are not whole until then.

**Cost.** After a find, each node makes about one call to the store for ten pieces, or 25,000 with the pages for 13 months of one series (computed).

**Tests.** `ColdLossTest.oneMissingObjectHasAllOthersLookedFor`, and `HarmedColdStoreTest.aRunThatHasMadeItsRecordEndsWhenTheStoreHasLostMore` for a lane and for an archive. On real processes, with every ninth piece of a lane and an archive removed, one run made all nodes whole. Without the fix it took two.
