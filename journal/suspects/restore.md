# Suspects: restores, losses and upgrades

| What was suspected | Verdict | Evidence |
|---|---|---|
| A long backup across an accepted loss | fixed | [Three faults](../bugs/backup-across-a-loss-spoils-all-history.md) |
| `RollbackCheck` keeps only entry 1 when it meets a later generation | fixed where the log has that generation's entries | The same. A log that has gone its own way since before the loss does not show where they parted, so all its history stays in doubt |
| A repeated `restore` fails while the engines restart | fixed | [restore-fails-while-engines-restart](../bugs/restore-fails-while-engines-restart.md) |
| An interrupted `adopt` can't be repeated as typed | held | A tester's run exited with 1, said what to do, and lost nothing |
| A node that is added again after a restore waits on its old folder | as documented | By reading: its folder has a change that the cluster went on without, and status asks for an empty one. Its words, "has not been started", are still wrong there |
| Not whole beside a gone member, after an upgrade | not tried | Seen once, with no control. A node that says it is not whole loses nothing, and gives no wrong answer |
| For some seconds after a record, a survey misses the windows that only the store has | harmless | A word without a run then makes a further record, which ends no lane. The command always gives a run |
| A rehearsal from backups shares `mark_dir` with the live nodes | fixed | Marks are [named by identity](../a-new-identity.md). `NewIdentityTest.aRehearsalOnTheSameMachinesLeavesTheirMarksAndNotes` |
| Disks that are reverted to before a new identity pass for current | fixed, but for a restore whose parent has not been declared ended | [The bug](../bugs/mark-misses-a-revert-past-a-restore.md) |
| An empty node carries a rehearsal's changes to the real cluster | fixed | [The bug](../bugs/empty-node-carries-a-rehearsals-changes.md) |
| A resumed stream gives an event without an id | fixed | [The bug](../bugs/resumed-stream-begins-without-an-id.md) |
| A restore on a store that only reads, beside the running cluster | held | Real processes, and a bucket that gave 403 to writes. The stored final was read, the live cluster's uploads went on once writes worked, and the restored nodes wrote nothing in 20 s after it had stopped |
| A cluster can't get its store back from a rehearsal | fixed | [The steps](../bugs/rehearsal-shuts-out-the-live-cluster.md) took 11 s on real processes, and left 22 s of windows incomplete. The audit passed, and a further restore gave the finals from before and after the rehearsal |
| A checkpoint passes a rejected statement as accepted | fixed | [The loser of two rivals](../bugs/checkpoint-passes-rejected-statement.md) is refused too. `ForgedHistoryTest.norMayItBeOneThatWasRejected` |
| A wrong final that is lost with its owner raises no alarm; a snapshot without a checker is trusted | still so | By reading. Both need another bug to give a wrong answer first |
| An interrupted `send` does not print its `--sent` | as documented | By reading: the time at which it began serves too, and `--help` says so |
| `replay` takes a pipe that was cut in its last cell | as documented | By reading. Only `send` promises to refuse that |
| An audit that can't write its own files exits with 1, as for damage | still so | One run under a limit on the size of files. It does not pass |
| `send` needs more scratch than twice a file of short rows | not tried | It fails before it has sent anything, by reading |
