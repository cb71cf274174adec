# Suspects: feeds

| What was suspected | Verdict | Evidence |
|---|---|---|
| Feeds that lack a new lane can vouch for a 404 | fixed | The first fix [left a moment](../bug-404-before-changes-are-known.md), just when the gap in the changes closes |
| A relay spins at the old gap of a stand-in holder, and nothing hurries its copy | already fixed | [relay-spins-at-holders-gap](../bug-relay-spins-at-holders-gap.md). `LaneFeed.startAt` does not ask why a gap is there, and both places that end a stream at one note it as awaited |
| An owner never doubts a relay that is neither stale nor current, however long its frontier stands still | dismissed | That is so, but it takes a lane's stream that is heard, behind, sound and still. A holder that is behind sends, unless it has no credit, which the owner decides; or its read is slow or fails, which makes it stale; or it is at a gap, and then its next stream ends unheard. 60 stories with a full disk or broken links that are never healed, and 49 with long holds, had no stall that lasted |
| The simulator's `SAVED_IS_SYNCED` fails for the empty entry that seals a closed lane, once `keep=1s` has removed it | dismissed | It is a false alarm: both disks showed the entry as removed, and it has no events. The check is unchanged, so it may come again. It did not in 60 stories of joins and removals, seed 6026 among them |
