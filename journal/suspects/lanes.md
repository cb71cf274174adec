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
| Under heavy overload a lane elects one leader for ever | The story of `FencedLanesTest.limitsStretchUntilAnOverloadedClusterGetsOn`, on 300 seeds | Held. The worst confirmed 375 entries, where over 100 are required |
| The simulator hides a stall by mending a broken link after removals | 50 seeds of five nodes with two broken links and many removals, without the mending. Five came to more broken links than the guarantees cover, and four of those stalled. All four recover with the mending | Not changed. Each had two broken links among three members. In three a node could hear nobody or reach nobody. In the fourth a way round existed, but one node had no link that worked both ways |
| Seeds with windows of 10 ms miss deadlines | 130 seeds with such windows, and the other settings as usual. The other extremes of [the first run](../settings-at-both-ends.md) were not drawn | Not shown. That is too few seeds to rule out 4 in 1,000 |
| [A slow hub](../bugs/slow-hub-delays-finals.md) still delays finals on other seeds | The run of `ImpairedHubTest`, on seeds 2 to 8 | Held. From the tenth second on, totals were at most 66 ms later than in health, where 100 are allowed |
