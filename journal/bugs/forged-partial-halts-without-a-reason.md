# A forged partial halted a view's owner without saying why

**Found by** the fuzz target `view-messages`, within its first inputs. Only a peer that does not run this software sends such a message.

**Cause.** An owner did not check that another's partial names only aggregates which its view has. `AlertScreen.raise` then failed by an `ArrayIndexOutOfBoundsException`.

**Fix.** `Entry.checkAll` holds each entry's key and terms to the view, in the job that stores it. A node still halts on a forged one, but names the cause. Checking on arrival could have dropped the message instead, but would have read every entry on the node's loop.

**Test.** `RegressionTest`, with `fuzz/findings/view-messages/unknown-aggregate`.

**Cost.** A view's owner reads each entry once more. That was not measured.
