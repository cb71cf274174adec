# `audit --given-up` also exported events that count, and each several times

**How it showed.** 200 events of 20,000 cents were given up. The export had 1,000 lines of 100,000 cents, and 200 of its events were in final windows. Whoever booked it would have counted them twice.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** `given-up/` keeps whole files, and has an event in the journal, a chunk and a stored window. The export wrote all of that.

**Fix.** Those copies are sorted together with the cluster's own of that time. An event is written once, and only if the cluster has no copy of it, by the rule for repeats. So one that its producer sent again is left out too.

**Test.** `IncompleteFoldersTest.theEventsThatADiskBringsBackAfterItsLossCanBeExported`. It required three lines for the one event, to show that each place is read, and now requires exactly one.

**Cost.** The option replays the time of the loss once more.
