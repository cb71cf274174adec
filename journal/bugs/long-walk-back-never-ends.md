# The look-up of an id that was repeated for hours gave 503 every time

**How it showed.** If reading the archive back to the copy that counts took longer than the reader waited, trying again never helped.

**Found by.** Not recorded. It was left after the fix of [lookup-404-after-late-repeat](lookup-404-after-late-repeat.md).

**Cause.** Each look-up began the walk anew.

**Fix.** A partition remembers, for its latest 256 walks, which windows had only repeats. The next look-up of that copy passes over them.

**Test.** `LookUpsTest.aWalkThatIsTooLongForOneLookUpIsFinishedByLaterOnes`.

**Cost.** Up to about 100 KB for a partition that has had such look-ups.
