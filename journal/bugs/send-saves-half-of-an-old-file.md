# `send` saved the recent rows of a file whose others were too old

**How it showed.** Of two rows, one had a `sent` of an hour ago. `send` saved the other, and exited with 3.

**Found by.** A second reading of the code, and then the real command.

**Cause.** The check of a file left every rule that needs a clock to the nodes.

**Fix.** The check refuses a time that is over a horizon from this machine's clock, with the code that a node would give.
It can't foresee a node's frontier, or a row that grows too old while the file is sent, so those still refuse single rows.

**Test.** `CommandsTest.sendSavesNothingOfAFileWithARowOutsideTheHorizon`.
