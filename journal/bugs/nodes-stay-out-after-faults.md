# Nodes whose messages had queued stayed out long after the last fault

**Open.** It cost time. Neither seed showed a lost event or a wrong answer before it stopped.

**How it shows.** In two simulated runs, `SelfCheck` took nodes out of work after every fault had healed, since their messages and writes queued for long.

| Seed | What happened | With 120 s allowed, in place of 30 |
|---|---|---|
| 77301255 with `--gateways 5`, at b66c62042 | A node stepped aside for the second time 3 s after healing, and took its work back 49 s later | It passes |
| 77500030, at 9c09d5abb | Two nodes stepped aside 4 and 9 s after healing, with waits of a second. One came back, and left again | **It still fails:** one node is not ready |

**Cause, in the second seed.** Four machines were suspended, for up to 2 s, and their monotonic clocks stood still. `StreamReceiver` takes a message's wait to be how much longer it took than the sender's quickest, by the two monotonic clocks.
That quickest time rises by only 1 ms in a second. So all of such a sender's messages seem late for a thousand times as long as it was suspended, and their *receivers* step aside. With a rise of 500 ms in a second, the seed passes. It fails alike at b66c62042.

That rise is no fix, since it would also hide a real queue within seconds, and intake is steered by the same figure. The sender could instead say when its two clocks have parted, and receivers would then measure afresh. That was not tried.
A plain story did not show it: among 18 nodes, three suspensions of 150 ms made none step aside.

The first seed was not traced. The wait before a node returns doubles with each spell, up to ten minutes, which may be all there is to it.

**Test.** `SuspendedSenderTest` replays the second seed, and is expected to fail.
