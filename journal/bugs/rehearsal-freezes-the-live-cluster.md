# A rehearsal dials live members that only the store knows of

**Open** for a rehearsal on a copy of the store.

**Found by.** An independent tester of the fixes to restores, on real processes.

**How it shows.** A rehearsal's cluster file lacks a member that was added after the backup. The store names it, with its real address. While the live twin of the rehearsal's coordinator is down, that member takes the rehearsal's node for it, and freezes. The live cluster then stands still until the rehearsal ends.
With the live store's URL, that member also made the rehearsal pass for an ordinary loss, so no claim was placed. Two live nodes exited, and windows with receipts became incomplete.

**Cause.** A real restore must reach such a member, and both clusters have the same id and identity.

**Fixed.** The claim now comes before the nodes read the store's members. So a rehearsal on the live store is refused before it knows that address.

| What is left | Why it was not built |
|---|---|
| Dial such a member only once it has dialled | It must hold through restarts, and for members that come with the store's records or a peer's greeting. Without that state, two emptied nodes of a running cluster would wait for each other |
| A node whose finals flow refuses to freeze | The twin would still take the real node's place in that member's connections, and could later send it a record |
| Demand such members in the cluster file | It breaks the documented restore with the old file |

Until then, list every member in the rehearsal's file, with an address of its own.

**Test.** `ColdRestoreTest.aNodeThatWasAddedAfterTheBackupsCanBeDeclaredGone` has an assertion that nobody dials that address, which is expected to fail.
