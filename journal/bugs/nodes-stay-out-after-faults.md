# Nodes whose messages had queued stayed out long after the last fault

**Open.** It cost time. Neither seed showed a lost event or a wrong answer before it stopped.

**How it shows.** In two simulated runs, `SelfCheck` took nodes out of work after every fault had healed, since their messages and writes queued for long.

| Seed | What happened | With 120 s allowed, in place of 30 |
|---|---|---|
| 77301255 with `--gateways 5`, at b66c62042 | A node stepped aside for the second time 3 s after healing, and took its work back 49 s later | It passes |
| 77500030, at 9c09d5abb | Two nodes stepped aside 4 and 9 s after healing, with waits of a second. One came back, and left again | **It still fails:** one node is not ready |

**Cause.** Not traced to the end. The wait before a node returns doubles with each spell, up to ten minutes, which may be all there is to the first seed. Why the queues last in the second is not known.
