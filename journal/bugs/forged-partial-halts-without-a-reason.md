# A forged partial halts a view's owner without saying why

**Open.** The fuzz target `view-messages` found it within its first inputs, with `AwMDAQwDAwE=` in Base64.

**Cause.** An owner does not check that another's partial names only aggregates which its view has. `AlertScreen.raise` then fails by an `ArrayIndexOutOfBoundsException`, and the node halts.
Halting is right, but it should name the cause. Only a peer that does not run this software sends such a message, which the third assumption excludes.

**What is left.** Check a piece's entries as it arrives, and add that input to `fuzz/findings`. Until then, `fuzz/run` fails in this target, and so says nothing of what lies behind that input.
