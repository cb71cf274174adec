# `get` called an open window final if it had no event yet

**How it showed.** `get --window W` printed "No event touches that window." and exited with 0. An event was then saved in that window.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Only the lines of a listing had a status, so one without lines had none, and `get` took that for final.

**Fix.** A listing says in the headers `Tidemark-Totals-Status` and `Tidemark-Pairs-Status` whether all of it is final. Without lines, `get` goes by the second, and else says that the answer is provisional and exits with 3.

**Test.** `CommandsTest.getCallsAWindowWithoutKeysFinalOnlyIfItIs`.

**Cost.** Two more headers.
