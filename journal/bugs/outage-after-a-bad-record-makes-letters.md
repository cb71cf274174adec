# In the first second of a registry's outage, a sound record could become a letter

**How it showed.** A bad record came, the registry went down, and within a second a sound record with a new schema got a `malformed` letter.

**Found by.** Its author, [as a limit](../converter-failures.md#telling-an-outage).

**Cause.** A trial that had shown the converter to work stood for a second, also for failures after it.

**Fix.** A passed trial stands only for the failures before it. One that failed still stands for a second.

**Cost.** Each batch with a bad record makes a new converter, which asks the registry once.

**Test.** `ConverterOutageTest.anOutageJustAfterABadRecordMakesNoLetterOfASoundOne`.
