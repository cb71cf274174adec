# A closing alert may still name a version that never had a window (open)

**Found by** the author of [the fix for the other cases](closing-alert-names-a-version-without-windows.md). An independent tester showed it on a real node.

**How it shows.** Version 1 raises a key. Version 2 selects other values, and is dropped before its first window. The closing alert says version 2, and has that one's values, all empty. Its key, grade and place are right.

**Cause.** A reader takes the columns from the view that it has come to, and a closing alert is given by the view that ended last.

**Options.**

| Option | Against |
|---|---|
| Give version 1 and its values | This was tried. A Kafka source builds its records from the view that it has come to, and could not write them. One of 0.4.0 can't be taught to |
| Give version 1 with the values of version 2 | A reader that chooses its columns by `version` would miss them |

**Test.** `ViewVersionsTest.aClosingAlertNamesTheVersionOfTheLastWindowThoughTheNextSelectsOtherValues`, which is expected to fail.
