# A gateway stopped being a witness if an abandoned connection greeted last

**Found by** an independent tester of the core, by reading.

**How it showed.** In simulation, a second connection of a name greeted and closed. The gateway stayed connected, and its clock was never asked again, so stamps could be wider.

**Cause.** The newest connection took the name's vote, and nothing handed it back.

**Fix.** A vote keeps all its open connections, and the newest of them answers.

**Test.** `GatewayTest.aGatewayStaysAWitnessIfAConnectionThatItHasGivenUpGreetsLast`.

## A second reading

By reading only: a name still has one vote, and one connection that answers for it.
