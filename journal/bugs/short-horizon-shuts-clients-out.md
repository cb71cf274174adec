# A very short horizon hung a node, or closed its clients' connections

**How it showed.** With `horizon=2us`, each node's loop ran one timer without end, and the cluster never started. With `horizon=20ms` on a busy machine, 6,435 of 21,887 copies got no receipt.

**Found by.** `check/extremes.py`, which tries [each setting at both ends](../settings-at-both-ends.md).

**Cause.** `PauseGuard` closes the connections that were open during a pause of over a horizon, so any delay of the loop was a pause. Its timer had a period of an eighth of the horizon, which is 0 below 8 µs.

**Fix.** A pause is at least a second long. An event that has lain in a socket for less, but for over a horizon, is refused by its `sent` or its stamp.

**Test.** `PauseGuardTest.theShortestHorizonNeitherKeepsTheLoopBusyNorShutsClientsOut`.

**Cost.** Nothing.
