# Acting on a failure sooner

**Problem.** A lane was taken over after 400 ms of silence, and a stream was doubled after 350, whatever the failure. The
window that met it waited for all of that. A shorter timeout everywhere would turn lost packets into takeovers.

## Two hints

**A connection that is reset.** When a process ends, its kernel closes its connections at once. The transport reports the
end of a connection that was in use. A follower whose leader that was is adrift at once, and a stream from that node counts
as late. A wrong hint costs little: a takeover still needs a quorum to be adrift, and the next message undoes it.

**The entry that ends a window is due at a known moment.** A frontier keeps pace with real time, so a follower can tell from
the last entry when the one that ends the window should arrive. Silence holds up no final before then. So the timeout stays
400 ms, but is 200 ms once that entry is 100 ms overdue. The short timeout applies for a small part of each window, and so
meets few of the stalls that lost packets cause.

## Measured

All in simulated time: `./tidemark simulate --calm --nodes 24 --clocks everyday --seeds 1..24 --fault KILL`, or `PAUSE`. Each seed
has one victim and one moment. The figure is the slowest window's totals, in ms, as the mean over the seeds and the worst.

| | killed | paused |
|---|---|---|
| before | 500, 984 | 500, 984 |
| with resets | 324, 583 | not affected |
| with the entry that is due | not measured apart | 461, 784 |

For false alarms, six nodes each took an event every 10 ms, and 0.05% of the messages stalled their whole connection for a
time drawn evenly up to a limit, as a lost packet does in TCP. A needless takeover counts twice here, since the lane then goes home.

| Leaders changed, for each node and hour | stalls up to 300 ms (5 node-hours) | up to 600 ms (3 node-hours) |
|---|---|---|
| 400 ms always | 0 | 2.0 |
| **200 ms once 100 ms overdue** | 0 | 4.3 |
| 150 ms once 60 ms overdue | 0 | 8.7 |

A busy connection resends a lost packet within about a round trip, and holders are near each other, so the first column
should be closer to life. We chose the middle row, and did not measure it on real TCP.

## What is left

A paused relay or follower was still noticed only after 350 ms of silence on its streams. [Later work](shorter-failures.md) shortened
that, and replaced the fixed 200 ms. It also made `--fault` strike near a window's end, so the command above now gives other means.
