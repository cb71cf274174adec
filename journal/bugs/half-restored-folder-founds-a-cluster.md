# A node that started on half of its backup founded a new cluster unasked

**Found** by reading. A supervisor may start a node when `tar` has unpacked `lanes/`, but not yet `founding/`, while the other nodes are still empty.

**Cause.** A cluster of format 8 may have entries and no identity, and its first member then draws one. This folder looked the same.

**Fix.** A copy draws none. It waits for its identity, or for `found`.

**Test.** `FoundingTest.aCopyThatLacksItsIdentityFoundsNothingUnasked`.
