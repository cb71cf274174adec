# A later header can be a valid signal

**How it shows.** Signals were sent with `Shop` as key and `Terminal` as device. A second header in the pipe had `Cashier` in place of `Terminal`. It was saved as a signal, and the cashiers below it as devices. `send` exited with 0.

**Found by.** An independent tester, on real processes, who attacked [the rule for a pipe's later headers](piped-second-header-with-two-read-columns.md).

**Cause.** Without an amount or a time, a header is a valid event. Such a row counted as a header only if most of the cells that are read had a column's name.

**What was tried.** 188ebe1c counted ignored cells too. It was undone, since it [refused valid rows](data-row-taken-for-header.md) whose flags have their columns' names.

**Fix.** Nothing is counted. One cell that is read and has a column's name ends the reading, unless the row repeats the header or the name is a kind's. `send` takes several files, so they need not be joined.

**Cost.** An event with such a value, like a shop called `Shop`, is refused until that column is renamed.

**Test.** `CommandsTest.norShouldALaterHeaderThatIsAValidSignal`.

**What remains.** A later header in which no cell has a column's name has the bytes of a good row. `CommandsTest.aLaterHeaderWithNoKnownNameIsNoSignal` is expected to fail.
