# Limits on clients

**The problem.** A review from outside found that a stranger could stop a secure node with idle connections, that
unfinished headers stayed open for minutes, that 300 unread streams of history filled a 2 GB heap, and that any producer
could delay all finals with a hold. The limits that existed were for each connection, and nothing counted connections.
[docs/reference/limits.md](../docs/reference/limits.md) has the limits as they are now.

## Before and after

`bench/probes/floods.py` floods one of three nodes, each with TLS, a 2 GB heap and 2,048 files. Meanwhile an honest client
with another token saves an event on that node and reads its final, again and again, on new connections and without
retries. The machine was shared and its load was two to three times its 32 cores, so the times are noisy.

| Flood | Before | After: honest rounds that failed, and the slowest |
|---|---|---|
| 2,500 idle connections | the node stopped | 0 of 17, 2.4 s |
| 7,500 on the peer port | stopped | 0 of 18, 1.1 s |
| 2,200 unfinished heads over TLS | stopped | 0 of 45, 1.0 s; all were closed within 15 s |
| 1,500 heads of 20,000 tiny headers | stopped | 0 of 45, 1.0 s |
| One TLS hello, replayed for 20 s | 3 of 4 rounds failed | 0 of 34, 2.9 s |
| 300 unread streams of history | stopped | 0 of 20, 1.0 s |
| 300 binary connections, each with 1,000 unread asks for history | stopped | 1 of 37, 1.7 s |
| 12,000 costly queries a second, with small answers | 5 of 6 rounds failed | 1 of 52, 1.7 s |
| 100 bodies of 1 MB that earn 500,000 refusals each | stopped | 0 of 21, 1.1 s |

In the two failures the node had lost its lane for a moment, and refused the event with `unavailable`. In an earlier run of
the flood of unread asks, with four such failures, the collector paused that node for up to 513 ms while its heap grew from
0.4 to 1.3 GB. We did not show that this explains them all, and did not repeat the runs on a quiet machine.

## The choice

| Option | Why not, or why |
|---|---|
| A cap on connections, refusing the newest | The flood then owns all places, which is the lock-out that was to be prevented |
| Deadlines alone | The peer port had one of 5 s, and was flooded to death all the same |
| A fixed share for each token | Clients that share a token, and all clients of a cluster without tokens, still shut each other out |
| **One table of resources, with leases and eviction** | Chosen. Strangers give way first, then the stalled, then the token that holds most |

The first three were judged by reasoning, and not built. Strangers have a pool of their own, so a token holder is never
refused before it could be told why. Requests and replies have separate pools, so that readers cannot refuse events.
Deadlines count ticks, so a node that was paused does not blame its clients.

## What the first version missed

It bounded what clients hold, and the three reported floods no longer stopped the node. Harder floods found four more
causes, all in queues behind the port.

- **Owners served jobs first come, first served.** The honest client waited 9.8 s, and failed twice in 13 rounds. This showed
  only when all three owners were flooded, since a read asks a second owner after 250 ms. A query now carries its token's
  name, and a token has 8 jobs at a time. Waiting questions are kept unbegun, because a job's snapshot pins pages.
- **Signing on other threads was not enough.** The JDK locks a TLS engine while it signs, and closing takes that lock. The
  oldest stranger is both the next to be evicted and the one being signed for, so in 11 of 14 stack samples the node's loop
  was waiting for it. With `OffLoopSslHandler` the node got through 92,511 hellos in 20 s, where it had managed 11,507.
- **A burst of calls ran in one go,** and the node lost its lane: 7 of 51 rounds failed. `CallScheduler` now serves 2 ms at
  a time. Moving binary connections to other threads would also do, but puts a hand-over between threads on every batch.
- **Owners made answers faster than the node's loop took them,** and one run still ended out of memory. We had guessed
  that a bound on jobs bounds their answers. An owner now stops at 4 MiB of answers that the loop has not taken.

## The tables' hash

The suspicion was right, and worse than expected. Komihash multiplies two input words, each XORed with its state, and a
hexadecimal id can hold any bytes. So without a seed any number of ids with one 64-bit hash can be written down
(`HashFloodTest`), and mixing a secret into the finished hash would not help. An owner took 40.8 s of CPU for 20,000 such
ids, and takes 3 ms with a seed. Keys and devices went into tables by the same hash.

Each run of a node now has a secret `TableHash`. It does not come from the node's ordinary generator, some of whose output
clients see. Digests must be the same everywhere, so they keep the public hash, and an id is hashed twice. A secret for the
whole cluster would save that, but the cluster file holds no secrets, and the audit would need it.

| `OwnerBenchmark`, ns for each event: median of 18, and range | To take | To count pairs |
|---|---|---|
| No seed | 381 (301 to 441) | 112 (91 to 135) |
| The public hash taken while pairs are counted ("Seed the hash of the id and key tables with a secret of each node") | 406 (300 to 485) | 153 (104 to 219) |
| **Both taken as the event arrives** | 390 (274 to 490) | 111 (82 to 150) |

The second lost, probably because counting pairs had not needed the events' bytes until then. The third differs from the
first by less than the noise. A producer can still make two different lists of pairs have one `digest`: that guards against
accidents, not against forgery. It can also choose keys that fall in one partition, which costs no more than one hot key.

## The other suspicions

| Suspicion | Finding | Now |
|---|---|---|
| `Tokens(null)` and a route without a right fail open | True of the code, though no route or cluster was exposed | Both throw. Being open takes `Tokens.NOT_REQUIRED` or `HttpRoute.open` |
| `Tls.proves` splits a subject with a regular expression | An escaped comma could not forge a name. But a subject with two common names proved both, and some lawful subjects proved none | The subject is parsed, and must have exactly one |
| Every certificate is good for localhost | True | Only that of a node whose host is loopback |
| Data files are readable by all | True | New files have mode 600, and new folders 700 |

Holds got a right of their own. Over the binary protocol a hold's name could also be 8 MiB long; it now follows the rule for ids.
