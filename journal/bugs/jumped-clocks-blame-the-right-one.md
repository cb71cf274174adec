# When two of three clocks jumped, the third looked wrong

**Found by** an independent tester of the web page, on 0.4.0.

**How it showed.** The page and `status` gave the right clock as an hour behind. The diagnosis named all three nodes, and refusals advised another node, though none took events.

**Cause.** A survey gave clocks against the median of all, which had jumped too. The diagnosis named the nodes that refuse.

**Fix.** Clocks are given against the median of the trusted ones. If none is trusted, that is the time which the asking node has carried forward. Each node says whether its own clock is among those that jumped, and only those are named. The refusal says that no node takes events.

**Tests.** `DiagnosisTest.twoOfThreeClocksJumpAndTheThirdIsNotBlamed`, and `PageFaultsTest.namesTheTwoClocksThatHaveJumped`.
