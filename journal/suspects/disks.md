# Suspects: disks and history

| What was suspected | Verdict | Evidence |
|---|---|---|
| An event rots on one holder while the other that had it is restored from a backup, and its final is 0 | fixed, but open for a backup of the last second before the event | [rot-and-backup-lose-event](../bugs/rot-and-backup-lose-event.md) |
| After a power cut, the last write is damaged on both holders, or destroyed on one while the other is emptied, and a final is 0 | fixed | [rot-in-last-write-loses-event](../bugs/rot-in-last-write-loses-event.md) |
| A lane's deletion that waits for the disk runs after its node has become a holder again | fixed | [late-deletion-loses-history](../bugs/late-deletion-loses-history.md) |
| An old `*.damaged` file appends entries again after their loss was accepted | fixed | [set-aside-entries-return-after-loss](../bugs/set-aside-entries-return-after-loss.md) |
| A disk that was given up and is put back makes its lanes stop as "gone back" | fixed | [given-up-disk-stops-lane](../bugs/given-up-disk-stops-lane.md) |
| Small state files are never scrubbed, so a node is `whole` without them | fixed | [state-files-never-scrubbed](../bugs/state-files-never-scrubbed.md) |
| A bad sector in a file that a start reads ends every start | fixed | [unreadable-lane-file-blocks-start](../bugs/unreadable-lane-file-blocks-start.md). Also for [a closed chunk](../bugs/unreadable-chunk-blocks-start.md) |
| A file that lies inside another's range hides the positions before it | fixed | [nested-file-hides-history](../bugs/nested-file-hides-history.md). Files in two folders were left until now |
| A header that is forged inside an event is believed after damage | fixed | [forged-header-stops-lane](../bugs/forged-header-stops-lane.md) |
| A skip drops acknowledged entries of a term that the leader has forgotten, and a former holder can't learn of them | fixed | [old-terms-are-forgotten](../bugs/old-terms-are-forgotten.md) |
| A backup that is copied into the files of a running node goes unnoticed | dismissed | It is damage like any other, which the scrubbers find. In `ReturningDisksTest.aBackupThatIsCopiedIntoTheFilesOfARunningNodeIsMended`, an event that is then saved on that disk and one other outlives a power cut and the other's loss |
| A damaged entry waits for ever for a holder that is gone | dismissed | That disk may have had the entry, so the lane must wait, and status says why. `--accept-loss` does not end the wait, but taking `*.damaged` away does, as [the guide](../../docs/operate.md#a-disk-hangs-or-is-damaged) says: `JournalDamageTest.aDamagedEntryWaitsForAHolderThatIsGoneUntilItsFileIsTakenAway` |
| One disk with older history keeps the nodes from being `whole`, and no command ends that | dismissed | They do lack history that `keep` asks for, and `--accept-loss` ends it: `RaisedKeepTest.aStretchThatAllHaveRemovedIsLackedUntilItsLossIsAccepted`. The documents now say so |
| Of two `*.damaged` files, only one gives its entries back | already fixed | `LaneLog` keeps a tail for each file, and tries all whenever the log grows. By reading |
| A journal that was cut short gives no floor | already fixed | [damage-in-the-last-write](../bugs/damage-in-the-last-write.md) |
| A damaged entry is given up on the word of an emptied holder | already fixed | [whole-with-a-damaged-journal](../bugs/whole-with-a-damaged-journal.md) |
| A node is `whole` though a closed file vanished while it was stopped | already fixed | [whole-though-a-chunk-is-missing](../bugs/whole-though-a-chunk-is-missing.md) |
| A read that keeps failing is never mended | already fixed | [whole-though-a-chunk-is-unreadable](../bugs/whole-though-a-chunk-is-unreadable.md) |
| One unreadable block ends all mending of its series | already fixed | [unreadable-file-stops-scrubber-and-keep](../bugs/unreadable-file-stops-scrubber-and-keep.md) |
| A window's listing calls totals final while its owner warms up | already fixed | [wrong-totals-for-a-whole-window](../bugs/wrong-totals-for-a-whole-window.md) |
| An audit fails while a partition gets three new owners | already fixed | [slow-audit-fails-on-running-cluster](../bugs/slow-audit-fails-on-running-cluster.md) |
| A removal by `keep` that was undone explains a later loss | already fixed | [undone-removal-explains-a-loss](../bugs/undone-removal-explains-a-loss.md) |
| `keep` is not noted on a disk with no room | already fixed | [keep-not-noted-on-a-full-disk](../bugs/keep-not-noted-on-a-full-disk.md) |
| A very high `copy_mb_per_s` overflows | already fixed | [high-copy-rate-overflows](../bugs/high-copy-rate-overflows.md) |
| The simulated disk hides bugs, since spilled ids are plain heap there, and it has no links or deleted open files | already fixed | The bugs that it hid are [spilled-ids-unchecked](../bugs/spilled-ids-unchecked.md), [too-many-mappings](../bugs/too-many-mappings.md), [linked-folder-removed](../bugs/linked-folder-removed.md), [emptied-while-running](../bugs/emptied-while-running.md). It still has no folders or descriptors |
| A restart or a power cut while found damage is being mended makes the node `whole` too early | dismissed | 40 runs of eight power cuts each, at random writes after the note of [restart-forgets-found-damage](../bugs/restart-forgets-found-damage.md) was saved. The node was never `whole` before it had the entries again |
| A node stays down if an unreadable chunk alone shows how far its lane has got | not changed | It does, and says why: `HarmedHistoryTest.aChunkThatAloneShowsHowFarItsLaneHasGotIsNotSetAside`. Its journal must be lost too. By reading, a start without that chunk could give its numbers to other entries, while it may be their last copy. Nothing new was run |
| Entries whose terms are lost on every disk are not served | held | Tried on real processes. [Nothing then tells](../bugs/terms-lost-on-every-disk.md) whether they were committed or replaced, and the entries after them are on no disk, so finals must wait anyway |
