# A second ballot could bring back a statement that its record called lost

**How.** Some participants save a record, which makes the statements of some time void. The ballot stops, and a disk that was given up comes back with such a statement. The next ballot must adopt the saved record.
But its coordinator took the changes of every report, and frozen nodes took them from every participant. So nodes went into one record with different lists of changes, or all with a statement that it voids.

**Fix.** A frozen node's list stands still. It judges no proposal, and takes changes only from its coordinator's `LEARN`, which is sent only when no report has a saved record.
The coordinator learns nothing before all have reported. It announces the record with the record's own list, so a node that has more can't install it, even if that is the coordinator.

Ignoring only the nodes that the first word left out would not do: a participant can come back with its old folder.

**Two faults of that fix,** which only real processes show. `ColdRestoreTest.aNodeThatWasAddedAfterTheBackupsCanBeDeclaredGone` has both.

- A process greets its peers, and took their layouts, before its engine opens. So the list of a frozen node did not stand still through a restart, which is the usual reason for a second ballot. A start now first reads whether its folder is frozen.
- When backups are restored, the coordinator alone learns of a later member from the cold store, and waits for it. `members remove --gone` was then refused, since the others knew no such name, and all stayed frozen.
  The command now passes over nodes that lack a name which another knows. Sending them the changes sooner would have opened the first hole again.

**What is left** costs work, and no answer. If the only node with the saved record is given up, a second ballot spreads the statement and stops, and that node returns for a third, the others ask to be emptied.

**Test.** `ReturningHoldersTest.aDiskThatComesBackBetweenTwoBallotsPassesNoLostStatementOn`. The model has no changes.
