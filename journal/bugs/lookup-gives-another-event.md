# A look-up with `sent` gave another event of the same id

The cause, the fix and the tests are those of [lookup-404-after-late-repeat](lookup-404-after-late-repeat.md).

**Found by.** The independent review of b356b388, with a reproduction on its code.
