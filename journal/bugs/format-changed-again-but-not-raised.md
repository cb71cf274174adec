# The formats changed again, and again their versions did not

**How it showed.** A folder of e9c001da was started with af86f68c. The node changed four files, and ended with 70 and a `MalformedException`, where P31 promises a refusal that changes nothing.
On an empty folder it was accepted as a peer, and each side dropped the other's messages. The audit ended with 1, and not with 2. No event was lost, and no answer was wrong.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** b2993a4f added `LaneDoubt` to each lane's configuration, and later fixes changed several messages, after [the versions had been raised](format-changed-but-not-raised.md).

**Fix.** `Disk.FORMAT_VERSION` is 8, and `PeerHello.FORMAT` is 7.

**Test.** `JournalTest.aFolderOfAnEarlierFormatIsRefusedUntouched`. Still no test notices a change of format whose version was not raised.

**Cost.** Every folder of format 7 is refused, and there is no migration. Nodes of the two builds refuse each other.
