# Nodes that were emptied after a loss took their seats from its record, and gave final zeros

**How it showed.** Three nodes saved the record of a loss. One was killed before it heard that the record was in force. The other two went on, saved a payment beyond the incomplete windows, and lost their disks again.
The third was started. With no command, the payment's window became final with a sum of 0.

**Found by.** Reading `LossStore.adopt`. The model has no entries after the record, so it can't show this.

**Cause.** The frozen node began a new ballot, which adopted the record, as it must. So the two empty disks saved it too. A node took itself for a participant if it had saved a record that named its number.
Both became current holders at the record's last entry, and so vouched that nothing had been committed since.

**Fix.** A disk draws a random number when it freezes, and the record names each participant by that. Any other disk stays blank, so the lane waits for the operator.
Comparing the ballot of a node's vote with the record's would not do: a true participant may first vote in a later ballot.

**Test.** `LossAgreementTest.holdersThatAreEmptiedWhileANodeStillWaitsForTheRecordGetNoSeatFromIt`.
