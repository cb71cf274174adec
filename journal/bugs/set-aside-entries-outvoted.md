# Two holders outvoted the only one that had a saved event

**How it showed.** An event was saved on two holders. After a power cut, one had a bad sector earlier in its journal, and the other had lost its disk.
The event's bytes were sound in `*.damaged`, yet its window became final with 0, in three ways:
- The other disk had been restored from a backup, and not emptied.
- It had been emptied, and the damaged node was restarted within its first half second.
- The damaged node had taken its entries back, and was cut off before it was elected.

**Found by.** Not recorded. It was first written down in 96aa938f.

**Cause.** [The first fix](whole-with-a-damaged-journal.md) gave the damaged holder's floor only to a blank holder, and only for as long as the current report had it.
That report is forgotten when its sender restarts, and has no such floor once the entries are back. What remained was the short log of its first report.

**Fix.** A report says whether its floor comes from the sender's own damage. Every holder that is starting takes such a floor over, from the last report of any session.
The end that it notes for that peer grows with what the peer takes back. A floor that was taken over is not passed on to a holder that has data, so it goes when its source gives it up.

A bad sector in the event itself is [another bug](rot-and-backup-lose-event.md).

**Test.** `JournalDamageTest.theLastReceiptOutlivesABadSectorAndARestoredBackup`, `theLastReceiptOutlivesASecondStartOfTheDamagedNode`
and `theLastReceiptOutlivesItsHolderBeingCutOffOnceItHasTakenItBack`. The model has no damaged journals, and was not changed.

**Cost.** One more flag in a report. If a holder with a torn or damaged journal reports and then stays away, holders that started with it wait for it,
as they do for one whose log is the longest.
