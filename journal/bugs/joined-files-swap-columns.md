# A pipe of two CSV files saved rows with their columns swapped

**How it showed.** `id,key,kind,amount` was followed by a file with `key,id,kind,amount`. The second header was refused, and the rows below it were saved with their ids as keys.
A second header in the same order was refused too, if it had a byte order mark or another case.

**Found by.** A second reading of the code, and then the real command.

**Cause.** Only an exact copy of the header was recognized.

**Fix.** A row whose cells are all names of columns is a header. In the same order it is passed over. In another it ends the reading, with that reason.

**Test.** `EventReaderTest.rowsBelowAHeaderInAnotherOrderAreNotRead` and `aFileAsPeopleSaveItGivesTheSameEvents`.
