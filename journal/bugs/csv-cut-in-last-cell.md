# `send` saves a CSV file that was cut inside its last cell

**[A limit](../../docs/reference/guarantees.md#what-input-cant-show)** for a file whose writer has died, or rests for over a second.

**Found by.** Reading [the decision](../reading-files.md) that let files end without a line end.

**How it showed.** A file ended after the `12` of `1200`, in its last column. `send` saved 12 cents, and exited with 0. It did so even while the file was still being written.

**Cause.** The first end that the reader met was taken for the end of the file, and of the row.

| Option | |
|---|---|
| Refuse every last row without a line end | 0.2.0 promises to read such files, and RFC 4180 allows them |
| Refuse it only if its last cell is read, and has no quotes | That is the usual file, whose last column is the amount or the device |
| Guess from the other rows' lengths or decimals | It would refuse whole files, and pass cut ones |
| **Refuse it if the file grows** | Chosen. It refuses no file that is complete |

**Fix.** After such a row, `send` waits a second and reads again. If there is more, it saves nothing. Otherwise it says that the row has no line end.

**Why the rest can't be fixed.** A whole file whose last payment is 12 cents, and one that was cut in 1200, have the same bytes. The first must be saved, and the second must not.
JSON has no such case, and a pipe refuses both. `replay` reads such a file too, but saves nothing, and refuses such a pipe.

**Tests.** `CommandsTest.sendSavesNothingOfAFileThatIsStillBeingWritten`. `aFileNeedsNoLastLineEndThoughThatHidesACutInItsLastCell` is expected to fail.

**Cost.** `send` takes a second longer for a CSV file without a last line end.
