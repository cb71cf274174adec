# `audit --given-up` left out the fields that a lost statement had added

**How it showed.** Two of three nodes took `ALTER TABLE events ADD card` behind a cut, saved events with a card, and were given up. The export had those events without their cards, and said nothing.
A field that the survivors knew of was kept.

**Found by.** An independent tester of the audit. We repeated it on folders that simulated nodes had written.

**Cause.** The export named fields as the cluster does, which [drops the values of lost fields](lost-field-gets-another-name.md), since a later field may have their place.
By reading, an event that a given-up node saved after the loss would even have got that later field's name.

**Fix.** An event's fields get the names that its own folder knows. Where that has none, a value that the cluster would drop is exported as `unknown field N`.

**Test.** `IncompleteFoldersTest.theExportHasTheFieldsThatALostStatementHadAdded`.
