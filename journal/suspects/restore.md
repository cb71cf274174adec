# Suspects: restores, losses and upgrades

| What was suspected | Verdict | Evidence |
|---|---|---|
| A long backup across an accepted loss | fixed | [Three faults](../bugs/backup-across-a-loss-spoils-all-history.md) |
| `RollbackCheck` keeps only entry 1 when it meets a later generation | fixed where the log has that generation's entries | The same. A log that has gone its own way since before the loss does not show where they parted, so all its history stays in doubt |
| A repeated `restore` fails while the engines restart | fixed | [restore-fails-while-engines-restart](../bugs/restore-fails-while-engines-restart.md) |
| An interrupted `adopt` can't be repeated as typed | held | A tester's run exited with 1, said what to do, and lost nothing |
| A node that is added again after a restore waits on its old folder | as documented | By reading: its folder has a change that the cluster went on without, and status asks for an empty one. Its words, "has not been started", are still wrong there |
| Not whole beside a gone member, after an upgrade | not tried | Seen once, with no control |
| For some seconds after a record, a survey misses the windows that only the store has | harmless | A word without a run then makes a further record, which ends no lane. The command always gives a run |
| A rehearsal from backups shares `mark_dir` with the live nodes | open | A folder has no identity that a move keeps and a copy lacks. The manual gives a rehearsal its own |
