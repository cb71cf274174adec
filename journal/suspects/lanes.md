# Suspects in lanes, folders and the peer transport

| Suspect | What was tried | Outcome |
|---|---|---|
| A read that hangs goes unnoticed | In simulation, and on real processes | [Fixed](../bugs/hung-read-keeps-healthy-node-unready.md) |
| A round trip that is declared too low | Read only | [Fixed](../bugs/far-peer-is-never-dialled.md) |
| Holders go back by under 10 s | On real processes | [Fixed](../bugs/unseen-rollback.md) |
| Whole machines go back, with their notes | Looked for a witness again | [Open](../bugs/reverted-snapshots-give-wrong-finals.md) |
| The only witness of that is away | The argument was read again, and nothing new was built. Waiting for every member only after a new boot would stall each power cut that leaves one machine dead | [Open](../bugs/only-witness-of-rollback-is-away.md) where the notes go back too |
| A rehearsal from backups, with the live cluster's `mark_dir` or `TIDEMARK_NOTE_DIR` | Read only. A running node writes both again. A stopped one then counts as a copy or an old folder, which can stall its lanes | Not changed |
| The index of set-aside files (`SetAsideEntries`) grows with their number | Read only. It has headers and no bodies, and is made only when a gap has no other source | Not changed |
