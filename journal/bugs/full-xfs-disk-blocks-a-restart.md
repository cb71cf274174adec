# On XFS, a disk that another program had filled still kept a restarted node out

**How it showed.** One of three nodes had its folder on XFS, and another program filled that. A second node restarted. No final or receipt came until space was freed. Nothing was lost. On ext4 the same story held.

**Found by.** An independent tester of the lanes, on real processes, who attacked [the earlier fix](disk-filled-by-another-program-blocks-a-restart.md).

**Cause.** That fix saved an incarnation as the name of an empty file. XFS reserves blocks for each new file, so it can't make one.

| Tried on a full XFS | Result |
|---|---|
| Make an empty file, or a folder | Fails |
| Rename an empty file that was made beforehand | Works until the folder needs another block: 2 of 8 in a small folder, and 38 of 100 in a larger one |
| Overwrite and sync a file that was written beforehand | Works |

**Fix.** `Markers` makes the empty file if it can, and otherwise overwrites a line of `lanes/markers`. A node writes that file at its first start, and [every 10 s](copy-on-xfs-spoils-the-markers.md) while it has room.
The empty file stays the first choice, since a file system that copies on write needs room to overwrite. Only a node's newest incarnation in a lane is kept, so restarts don't use up the 512 lines.

**The same mistake elsewhere.** [A loss that the cold store has shown](restart-forgets-the-stores-loss.md) and [damage that a read has found](whole-despite-damage.md) were empty files too. Both are now markers.

**Tests.** In `DiskTroubleTest`, `alsoIfThatDiskCannotEvenMakeAnEmptyFile` and `norIfThatDiskTakesNoNewNames`; `ReturningHoldersTest.alsoIfTheirDisksCouldMakeNoFileWhenTheyRead`, `ScrubberTest.norIfTheDiskCouldMakeNoFile` and `MarkersTest`.
On three real processes, with a program that kept one XFS full, finals stood still after the first restart. With the fix they went on after each of four, one of them of the full node.

**Cost.** A file of 32 KB in each folder, which earlier releases ignore.

**What is left.** A disk that can neither make a file nor overwrite one. That includes an XFS on which the folder was copied just before it filled, and one that was full before this release first started on it.
`DiskTroubleTest.alsoIfThatCopyWasMadeJustBeforeTheDiskFilled` is expected to fail. Such a disk can record nothing, and a holder must record a process before it admits it.
