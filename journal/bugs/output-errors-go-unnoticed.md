# The commands never noticed that their output was lost

**How it showed.** `tail | head -1` never ended, and `tail --count 3 > /dev/full` exited with 0.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** picocli's writer hides the errors that `System.out` swallows, so `checkError()` was never true.

**Fix.** The commands get a writer that passes them on. Every command whose output failed says so, and exits with 1.

**Test.** `CommandsTest.aCommandWhoseOutputIsLostEndsAndFails`.

**Cost.** Nothing.
