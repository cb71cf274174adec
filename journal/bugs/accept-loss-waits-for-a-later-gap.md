# `restore --accept-loss` keeps waiting after the cold store has lost several objects

**Open.** It was not traced, and has no test yet.

**How it shows.** The store loses some objects of a lane and an archive. The command makes a record within a second, and then waits "for the members to record the loss" until it is ended, here after 90 s. Finals flow. A second run ends in 2 s, with another record.
At other times the first run exits with 0, and the nodes are not whole until a second.

**Found by.** Two independent testers, on real processes, in their stories of [a resend whose first copy is lost](export-counts-a-repeat-after-a-loss.md).

**Likely cause.** Nodes find lost objects one by one, and a run makes one record, of those found so far.

**Not tried yet.** Having the survey check every object that the manifests name. Failing that, ending the command once its record is installed, and saying that more has been lost.
