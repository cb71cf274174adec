# A closing alert may still name a version that never had a window (open)

**Found by** the author of [the fix for the other cases](closing-alert-names-a-version-without-windows.md). An independent tester showed it on a real node.

**How it shows.** Version 1 raises a key. Version 2 selects other values, and is dropped before its first window. The closing alert says version 2, and has that one's values, all empty. Its key, grade and place are right.

**Cause.** A reader takes the columns from the view that it has come to, and a closing alert is given by the view that ended last.

**Options.**

| Option | Against |
|---|---|
| Give version 1 and its values | This was tried. A Kafka source builds its records from the view that it has come to, and could not write them. One of 0.4.0 can't be taught to |
| Give version 1 with the values of version 2 | A reader that chooses its columns by `version` would miss them |

**A fix was built, and undone.** Owners gave version 1 and its values, and `AlertSubscription` told each reader whose columns a batch has. That held on a real node for this release's readers.
But one of 0.4.0 had to be refused at such a place, even if no key was raised, so it never got the `none`, or any later alert of that name. Without the refusal it is worse, by reading:
0.4.0's Kafka source throws at a value that its view lacks, and its client logs that and goes on with the next alert.
A lost `none` is worse than a wrong version on an alert whose window is empty. The fix is in the history, and can return once client protocol 4 is no longer taken.

**Test.** `ViewVersionsTest.aClosingAlertNamesTheVersionOfTheLastWindowThoughTheNextSelectsOtherValues`, which is expected to fail.
