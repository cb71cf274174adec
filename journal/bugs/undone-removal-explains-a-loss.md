# A removal that had been undone was taken for the cause of a later loss

**How it showed.** A node once ran with a short `keep`, and got everything back. When the lane's first chunk was later lost on all holders, the node called it removed, and lacked nothing.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The coverage remembered for ever how far `keep` had once gone.

**Fix.** That is forgotten once no gap is left before it.

**Test.** `HistoryTest.aRemovalThatWasUndoneDoesNotExplainALaterLoss` fails without the fix.

**Cost.** Nothing.
