# An owner that started from a snapshot stored lost windows as final zeros

**How it showed.** One of three nodes was down while the others gave finals, and then those two lost their disks. Just after `--accept-loss` the survivor was restarted,
before its archive had stored the gap. It then gave the lost windows as final with sum 0, and the others copied them. The audit sometimes passed.

**Found by.** A tester who attacked the fix of [lost-lane-read-as-final-zeros](lost-lane-read-as-final-zeros.md).

**The cause.** A shard takes a frontier beyond the lost windows as proof that it was fed them before the loss. That holds for feeds, which name the lost windows first.
A snapshot moves the frontier too, and named none. Its source gives the events of those windows, as far as it has them, since their ids are needed for later windows.

**The fix.** Each chunk names all lost windows that the source's shard has been told of, by its feeds or by a snapshot of its own. The receiver leaves them out before it takes the chunk.

**The test.** `GoneDisksTest.anOwnerThatStartsFromASnapshotLeavesOutTheLostWindows`, which restarts all three in turn.

**The cost.** A chunk has a new field, in the peer format: one byte, and 16 more for each lost stretch. The receiver leaves the windows out even if the source was fed them before the loss,
and copies them once that has stored them. If such a snapshot begins over two horizons before the end of the loss, the receiver can't make its digest, and trusts the source as if no checker had answered.
