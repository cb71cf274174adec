# Bugs, and what found them

| bug | found by | fix |
|---|---|---|
| MicroRaft counted a pre-vote from an earlier term, so a voter deposed the leader that it had just elected, and a takeover took 1.6 s | `RaftLanesTest`'s takeover story | such pre-votes are dropped |
| The audit passed a node whose only log file was deleted or cut short | damaging a copy of a real run by hand | nodes keep a mark of how far they have synced |
