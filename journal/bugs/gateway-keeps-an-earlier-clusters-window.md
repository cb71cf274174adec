# A gateway kept the settings of a cluster that had been founded anew

**Found by.** An independent tester of gateways, at a7b1cbc49.

**How it showed.** The nodes were emptied and founded with a shorter `window`. The gateway ran on, and its receipts named windows in which the events were not, so a read of those gave a final 0.

**Cause.** It went on with its layout whenever the list of changes fitted, and an empty list always fits.

**Fix.** It goes on only if the founders and all settings are the same too. News of another founding is taken at once, though it has fewer changes.

**Test.** `GatewayFieldsTest.aGatewayTakesTheSettingsOfAClusterThatIsFoundedAnew`.
