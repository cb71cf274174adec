# After a flood, a node took 31.6 s to recover

**How it showed.** `RECOVERY` failed in seed 8663100: a node that had been nine times slower did not lead its lane 30 s after healing.

**Found by.** The simulator, seed 8663100. The independent review of b356b388 then traced it, with a reproduction on its code.

**Cause.** Behind a long queue at a node's own network card, gossip's answers come in bursts, over 1.5 s apart. Between them the node took its own delay for 0, just when it was greatest.
It blamed its servers, asked for stand-in feeds, and their answers made the queue longer.

**Fix.** `FailureDetector` remembers its own delay for as long again as it was. The seed then passed, with no other change to the engine's timing.

**Test.** `OwnDelayTest`.

**Cost.** A node that is cut off while its own queue is long asks stand-ins later, by that delay.
