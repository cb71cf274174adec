# Starting and stopping nodes

**No orderly shutdown.** `down` sends SIGKILL. Recovery from a crash must be right anyway, and a second
way to stop would be the less tested one. It also ends paused processes.

**Nodes that share a process** come from one region. Neighbouring numbers lie in different regions and
hold each other's lanes, so the obvious grouping would lose a majority with every process.

**A cut is a file** beside the cluster file, as well as a call to each node. A node that is paused or
stopped when the cut begins or ends never hears the call.

**JVM flags.** All figures are from a machine with a load average of 50 to 110 on 32 cores.

| three nodes, one run each | CPU s per process until ready |
|---|---|
| default compilers | 4.1 |
| C1 only | 2.8 |
| class data archive | 2.0 |
| both | 1.8 |

Twelve processes on two cores took 50 s to be ready with the default compilers, so C1 alone is used
from three processes to a core. The archive is not used: it needs a training run after each build,
and a copied tree makes it invalid.

G1 against ZGC, on `steady.json` with `--nodes 6 --rate 300000`, two runs each: 18.0 and 18.5 CPU s
per million against 18.4 and 16.7, and 889 and 970 MB resident against 1,225 and 1,204. Time to final
was lost in the noise. G1 stays, for its memory and because JDK 17's ZGC has no generations.

**400 nodes as 400 processes,** once, idle: all ready about 90 s after the command, with 93 MB resident
at most and 36 GB in all. They then used 30 cores. About half of the 90 s went on starting the
processes one after another, which is now done side by side; they were then ready in 42 to 44 s.
