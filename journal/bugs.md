# Bugs, and what found them

| bug | found by | fix |
|---|---|---|
| MicroRaft counted a pre-vote from an earlier term, so a voter deposed the leader that it had just elected, and a takeover took 1.6 s | `RaftLanesTest`'s takeover story | such pre-votes are dropped |
| The audit passed a node whose only log file was deleted or cut short | damaging a copy of a real run by hand | nodes keep a mark of how far they have synced |
| When every link was 800 ms slower than configured, no lane ever had a leader again: limits grew only with elections, and nobody was in touch enough to hold one | `FencedLanesTest`'s overload story | elections allow for the delay that a majority shows |
| A leader that had stepped down because it heard nobody could be chosen again, for its long log | `FencedLanesTest`'s one-way story | it abstains for a while |
| With one header damaged in a segment and another in its summary, entries stayed unreadable until a restart | random lane faults, seed 129 | each file mends the other |
