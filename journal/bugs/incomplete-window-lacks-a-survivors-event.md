# After several losses, an incomplete window lacks an event that a survivor had

**Open.** No final is wrong. The simulator requires that an incomplete window has every event that a survivor showed before the loss was accepted, and two seeds of `--disasters` broke that. Seeds move with each change to the engine, so these may no longer show it.

| Seed | What happens | Whose fault |
|---|---|---|
| 6 | Loss 2 gives an event up. An owner then gets a backup from before that loss, and keeps its incomplete window, which has the event. At loss 4 the check counts it as surviving, but the two other owners never had it | The check's, traced. The guarantees let incomplete results differ. The check already leaves out a backup's events, but only at the loss that follows the restore |
| 252 | A second disaster strikes while a loss is being recorded. The next command finishes that record, and the nodes restart their engines into it. It names holders that have just been lost, so a further record follows. Two survivors had shown the event before that command | Probably the product's, and not traced to the end: what owners had only in memory would be gone with the first restart |

**Fix and test.** None. For seed 6, leaving out all events of incomplete windows would pass, but would also stop the check from seeing a real loss there.
