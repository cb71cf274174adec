# The comment `/***/` swallowed SQL, so a view silently lost its `WHERE`

**How it showed.** `/***/ WHERE amount > 0 /* no refunds */` was accepted. After 1000 and -900, the final had 100 and the grade `none`. A whole statement vanished in the same way, in `replay` too.

**Found by.** An independent tester of the views, on real processes.

**Cause.** Calcite's lexer takes `/**` and the next character for the start of a comment. That uses up the star of the end, so the comment ran on to the end of the next one.

**Fix.** The lexer is given `/* */` in its place, which is as long, so that errors keep their columns. A string that holds those characters gets its own text back.
Blanking all comments first was the other option. It needs a second lexer that agrees with Calcite's on every kind of string.

A cluster saves the compiled view, so one that was misread stays so until it is made again. That had a second fault: a statement with the saved text counted as no change, so the view would have been dropped and not made again. Views are now compared as compiled.

**Tests.** `SqlScriptTest.aCommentEndsAtItsFirstEnd`, `aStringMayLookLikeAComment` and `SqlChangeTest.aViewThatAnEarlierReleaseMisreadIsMendedByItsOwnText`.
