# A disk that came back after its loss was accepted deleted the last copies of saved events

**Found** by reading. Such a disk installs the record, which cuts its lanes and its stored windows. Nothing of it had been salvaged, so those could be the only copies of events that had receipts.

**Fix.** It first moves those files to `given-up/N`, and writes the journal's entries there too. Only a file that straddles the cut is copied, so a long tail needs no room.
`audit --given-up` exports the events. They can't go back into the lane, since its numbers have been used again and its frontier has passed them.

**Test.** `IncompleteFoldersTest.theEventsThatADiskBringsBackAfterItsLossCanBeExported`.
