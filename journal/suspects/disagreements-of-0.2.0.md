# Where the documents of 0.2.0 disagreed

A reader of all documents of 8482ce9b listed 24 places where one said less than another. Each was read again against today's documents. [An earlier list](disagreements.md) is about b356b388.

## The stronger promise stands

| Promise | What said less | Is it kept? |
|---|---|---|
| Only an accepted loss gives up saved events | Unnoticed reverts, and lost cold objects | Not after [reverts that leave no trace](../bugs/reverted-snapshots-give-wrong-finals.md), or when [the store loses the only copy](../bugs/cold-store-only-copy.md) |
| An impaired node is replaced | Only some are | See [slow-nodes-are-not-replaced](../bugs/slow-nodes-are-not-replaced.md) |
| Reads and views delay no final (two places) | A hundred views do, and a flood of reads | See [costly-views-delay-totals](../bugs/costly-views-delay-totals.md) and [flood-costs-lane](../bugs/flood-costs-lane.md) |
| A dead letter never counts, and holds stay through a backlog | It may count, and they give way | Not [after a reset of offsets](../bugs/sink-reset-forgets-its-letters.md). A hold still gives way once late records fill the task's memory |
| Any earlier cluster file starts a node | An empty node relies on the newest | Yes. Three nodes were added to three founders, and two founders removed. The third, on an empty disk and the first file, was whole within 35 s and gave the first final |
| A folder is kept until its replacement runs | The scripts for restores and moves deleted it | Yes, they no longer delete it |
| Before the next restart, wait for `whole` | For `/readyz` | Yes, every procedure now waits for `whole` |

## One was badly worded

| The two claims | What is true |
|---|---|
| A final never changes; it may turn incomplete | Only an accepted loss takes the status away. A value that is called final never changes |
| Incomplete results end two horizons after a loss; later | `within` and twice `max_uncertainty` later, since a repeat can reach that far |
| A 404 means "not saved"; only two horizons are searched | Without `sent`, it speaks of the time since its `looked_from` |
| An event counts once; only with the same `sent` | An event includes its `sent`. See [resend-with-new-sent](../bugs/resend-with-new-sent.md) |
| No true pair is missed; only while clocks keep their bounds | The second. No node can know a time that no clock told it |
| Only Bounds and Progress depend on clocks; so does a loss | So does the end of the time that a loss calls incomplete |
| Ten founders get five holders; sometimes three | Five, unless they would crowd a region |
| Ten machines survive any two; only after `configure` | A cluster that is founded with ten does. One that grows needs `configure` |
| A flood takes no other token's place; connections are closed for it | A token gets three quarters at most, so the others keep a quarter whatever it does. Only beyond that are their idle or slow connections closed |
| Requests and replies get an eighth of the heap each; a fifth together | Both limits hold |
| The later of two processes wins; both may exit | Both stop if each is the later in some lane |
| A saved event counts; a conflicting copy does not | Of two different events with one id, the earlier counts |
| An upgrade leaves HTTP clients alone; the changelog lists changes | HTTP has no version that is refused, and the changelog lists what changes |
| Always create the progress topic; it can be turned off | It is needed unless it is turned off |
| `partitions` should be a third of the nodes; a sixth | A third is always enough, and a sixth with hubs |
