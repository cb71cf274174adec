# A full disk was sent all that it had declined, once another node restarted

**How it showed.** Of three nodes, one had 63 MB free and had declined 100 MB of entries. A healthy node was restarted. The disk filled to its last byte, and no final or receipt came until space was freed.
Under steady load, each rolling restart also took 20 to 38 MB of the reserve.

**Found by.** An independent tester of the core, on real processes, who attacked [the earlier fix](one-full-disk-and-a-restart-stop-finals.md).

**Cause.** A follower skipped only if it lacked over 1,024 entries, whatever their size. The earlier test had no limit on what the disk could take.
And two rules differed: the home took events once a restarted holder was heard, while the full one stood in until that holder had caught up.

**Fix.** A holder reports that it is out of room, and its leader then lets it skip all that is committed. The home judges by the same rule as the full holder whether the others do without it.

**Tests.** In `DiskTroubleTest`, `aFullDiskThatIsNeededAgainIsNotSentWhatItHasDeclined` and `noEventIsTakenWhileAFullDiskStandsInForAHolderThatStopsOrStarts`.

**Cost.** Beside a full disk and with no spare node, events are refused from when another holder begins to stop until it has caught up. A holder's report has one more flag.
