# Suspects: feeds

| What was suspected | Verdict | Evidence |
|---|---|---|
| Feeds that lack a new lane can vouch for a 404 | fixed | The first fix [left a moment](../bugs/404-before-changes-are-known.md), just when the gap in the changes closes |
| A relay spins at the old gap of a stand-in holder, and nothing hurries its copy | already fixed | [relay-spins-at-holders-gap](../bugs/relay-spins-at-holders-gap.md). `LaneFeed.startAt` does not ask why a gap is there, and both places that end a stream at one note it as awaited |
| An owner never doubts a relay that is neither stale nor current, however long its frontier stands still | dismissed | That is so, but it takes a lane's stream that is heard, behind, sound and still. A holder that is behind sends, unless it has no credit, which the owner decides; or its read is slow or fails, which makes it stale; or it is at a gap, and then its next stream ends unheard. 60 stories with a full disk or broken links that are never healed, and 49 with long holds, had no stall that lasted |
| The simulator's `SAVED_IS_SYNCED` fails for the empty entry that seals a closed lane, once `keep=1s` has removed it | fixed, in the check | It was a false alarm: both disks showed the entry as removed. The check looks for an entry once it has read it, and a closed lane's last entry may be read from a disk, which takes time. It now keeps what the voters had synced when an entry was committed and could not be read at once. A removed entry counts on a disk only if it is found there. `LateLookTest` shows the alarm with a slow read, and that a removed entry which was never synced is still caught. Seed 6026 no longer shows it even without this, so that its read was slow is inferred |
