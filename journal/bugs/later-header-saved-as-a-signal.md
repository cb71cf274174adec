# A later header can be a valid signal

**Open.**

**How it shows.** Signals were sent with `Shop` as key and `Terminal` as device. A second header in the pipe had `Cashier` in place of `Terminal`. It was saved as a signal, and the cashiers below it as devices. `send` exited with 0.

**Found by.** An independent tester, on real processes, who attacked [the rule for a pipe's later headers](piped-second-header-with-two-read-columns.md).

**Cause.** Without an amount or a time, a header is a valid event. Such a row counts as a header only if most of the cells that are read have a column's name.

**What was tried.** 188ebe1c counted ignored cells too. It was undone, since it [refused valid rows](data-row-taken-for-header.md) whose flags have their columns' names.

**Test.** `CommandsTest.norShouldALaterHeaderThatIsAValidSignal` is expected to fail.
