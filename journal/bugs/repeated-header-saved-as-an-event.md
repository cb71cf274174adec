# A repeated CSV header was saved as an event, if only one column was read

**How it showed.** Two files were joined, and sent with `--column key=Shop --value kind=signal --id-prefix p`. The second header became a signal of the key `Shop`.

**Found by.** An independent tester of the commands, by reading. It was then shown on a real node.

**Cause.** A row passes for a header only if two of its cells have columns' names, so that a shop may be called `Shop`. Only cells that are read were looked at.

**Fix.** Where only one is read, the others count too. A file with a single column is read as before, since nothing tells its header from a value.

**Test.** `EventReaderTest.aRepeatedHeaderIsNoEventWhenOnlyOneColumnIsRead`.
