# A lost packet delays a window if its copy is lost too

**Open.** It costs time, and no event or answer.

**How it shows.** When one message in 2,000 is lost, no window should take 30 ms longer than in calm. In some seeds one window of the twenty does.
`simulate --calm --nodes 48 --clocks EVERYDAY --fault PACKET_LOSS --for 20 --explain 190 --seeds 1` shows it.

**Found by.** `LostPacketsTest`, which passed at ffd1ad5ef and failed at 1c49a1703, with totals of 200.9 ms against a limit of 200.0.

**A wrong guess** was that a hop had lost its `Network.expedite`. None has. The seed had been lucky: at ffd1ad5ef seed 2 breaks the limit, with totals of 192 ms against 162 in calm.
Any change to the engine's messages moves the losses to other packets. The worst window's delay beyond the calm, of totals or pairs, in ms:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| ffd1ad5ef | 7 | 32 | 26 | 1 | 1 | 15 | 29 | 5 | 1 |
| e3b7e81a2 | 31 | 10 | 30 | 1 | 31 | 15 | 32 | 2 | 1 |

Nine seeds are too few to say whether it has become more frequent. Seeds 5 and 7 were not traced.

**Cause.** We logged every late message of two such windows at e3b7e81a2. In both, a link from a lane's leader to a far follower lost a packet, and then a copy.

- Seed 1: london-5 sent singapore-4 a packet 96 ms before the window's end, which was lost. All that was under way was copied 4 ms after the end, and the second copy was lost too.
  The lane's entries were behind it, so singapore-4 committed at 322 ms, and Singapore's owners were fed at 325 instead of 122. Readers got the window from us-west, at 200 ms instead of 162.
- Seed 3: the same happened from us-west-0 to virginia-0. The owners in us-west were fed at 156 ms, and readers got the window from London, at 190 ms instead of 160.

A stalled link has up to dozens of messages under way, and the simulator gives each copy its own packet. So a second loss is far likelier than one in 2,000.
It also lets later copies overtake a lost one, which a real link's byte stream does not. In seed 1 the follower then had a gap, and the leader sent the entries again.

**Not tried.** Copying again, at each later step, what is still unacknowledged. On a far link that is nearly everything, so it would multiply the [copies' 23% of the traffic](../lost-packets.md#options).
Changing only the simulator's network would hide the bug.

**Test.** `LostPacketsTest` is expected to fail its limit of 30 ms. It still requires that at most one window of the twenty is over that limit, and that none is 45 ms late.

| Seed 1, without `expedite` in | Worst totals / pairs, ms (calm 170 / 211) | The guard |
|---|---|---|
| `SyncNotices` | 393 / 424 | fails |
| `LaneFeed` | 201 / 294 | fails |
| `OwnerFeed` | 415 / 416 | fails |
| `QueryTransport` | 198 / 238 | holds, as does the limit of 30 ms itself |
