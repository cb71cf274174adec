# Rot in the last write of both holders lost a saved event

It has the cause and the fix of [damage-in-the-last-write](bug-damage-in-the-last-write.md), which also says what is left.

**Still open.** An event is saved on two holders while the third is cut off. The power fails before either writes again, and that entry is then damaged on both.
All three start, and the window is final with 0 instead of 1,200. The mark that would tell damage from a tear is not synced, so the power cut takes it.
Writing the mark before each receipt fixed this for a kill. Syncing it too was not done, for its cost.

**Test of what is open.** `JournalDamageTest.theLastWriteBeforeAPowerCutIsNotSilentlyLostIfDamagedOnAllThatHadIt`, an expected failure.
