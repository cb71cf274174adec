# One way round broken links

**Problem.** Six parts of the engine each had their own way round a broken link: the lanes' sessions, their membership polls, the two copiers
of history, the driver of member changes, and a lane's leader, which probed former holders itself because gossip might not reach them.
Gossip, queries and the announcements of owners had none. So a former owner kept its partition for as long as a link was broken, and the
simulation had to excuse that. Nine of 28 failing seeds had come from detours (measured from outside).

## Options

| Option | Why not, or what it costs |
|---|---|
| Keep [the lanes' way](broken-links.md), and give it to all | Every message would say by which route its sender hears the receiver, which costs bytes in calm. It needs regular traffic both ways, which only lanes have. And it sends each report through every proxy for as long as a peer is dead |
| Heartbeats on every link, and routes computed from them | A node of 400 has about 160 peers, and would pay for all of them in calm |
| Forward in the TCP transport | The simulator would not run it |
| **Ping a peer only when it leaves a message unanswered, as SWIM does** | The first messages on a broken link are lost, and the route is found about two round trips and 200 ms later |

We built only the last. `ForwardingNetwork` wraps the transport in both hosts, so every test that runs on a simulated host has it too.

## The rules, and their reasons

- **A message starts the clock only if the peer has been quiet for 100 ms.** Otherwise it is probably a reply. Without this rule each gossip pong would cost a ping.
- **The first ping is direct,** so a message that needs no answer costs two small messages at most, and troubles no third node.
- **Data goes only by a route that has answered,** and only by one. For a dead or paused node nothing but pings is forwarded.
- **Both ends use the same route.** In a one-way cut only the end that hears nothing notices, so it tells the other. A ping does not count
  as an answer, or two ends that search at once would each call off the other's search.
- **Two proxies are enough,** because a second broken link can spoil only one. They are the nearest among the peers that have lately been heard, which are connected already.
- **A node makes at most ten searches a second,** backs off to one a second for each peer, and stops two seconds after its last message to it.
- **If a whole region is silent, only a third region's nodes are asked.** A region that is cut off has none, and so forwards nothing.
- **The last small message is sent again** when a detour is found, so that a single query arrives, if late.
- **Feeds and the readings that narrow a clock stay direct.** A feed has a stand-in sooner, and a reading over a detour narrows nothing.

**Safety.** `Network` has always allowed a message to be lost, late, repeated or overtaken, and a detour does no more than that. The proxy
names the sender from its own authenticated connection, all three must be members, and a forwarded message is never forwarded again. A proxy keeps no queue
of its own, and drops what it should forward while 16 MiB wait on that link.

## Measurements

All are simulated. In calm, the network's own messages round to 0.0 a second for each node, at 48 nodes and at 400.

With `simulate --calm --clocks everyday --nodes 48 --seeds 1..6 --load 5000 --fault KILL,REGION_KILL,REGION_CUT --for 15`, as means of six seeds, before → after:

| Phase | Totals, ms | Slowest totals | Slowest pairs | Messages a second for each node | Most peers |
|---|---|---|---|---|---|
| Calm | 195 → 195 | 196 → 196 | 236 → 236 | 729 → 729 | 37 → 37 |
| A node is killed | 256 → 262 | 273 → 293 | 339 → 344 | 731 → 730 | 39 → 39 |
| A region is killed | 242 → 239 | 599 → 609 | 576 → 623 | 698 → 688 | 40 → 41 |
| It returns | 217 → 219 | 318 → 290 | 375 → 334 | 827 → 819 | 47 → 47 |
| A region is cut off | 274 → 274 | 436 → 460 | 562 → 473 | 733 → 710 | 41 → 42 |
| The cut heals | 217 → 216 | 274 → 268 | 304 → 305 | 830 → 816 | 43 → 46 |

At 400 nodes without load (one seed), a region's cut gave the same times to within 1 ms, and 1,420 messages a second in place of 1,440. The busiest node
wrote to 248 peers in place of 230 during the cut, and to 235 in place of 195 after it. Those figures include the peers that it could not reach.

## What we got wrong

- The first version added a random third proxy to later searches, and let a cut-off region use its own nodes. In a region's cut at 48 nodes, the busiest node then
  wrote to all 47 others, against 41 before (one seed).
- It also sent the last message again whenever a pong came by a detour, and so doubled one-way traffic. It now does so only when the route changes.
- We expected the code to shrink at once. The new class has 300 lines, about as many as the four mechanisms that it replaced first. The saving comes with the copiers.

## Silence, in one place

Two classes were each told of every message, one to notice that a region had fallen silent and one to notice that all had. They are now
`RegionFailureDetector`, and 150 seeds gave the same trace before and after. Two neighbours remain, since they answer other questions. `FailureDetector` has
news of every node at second hand. `ForwardingNetwork` asks whether a peer has answered, and must not count feeds, which may flow while the other direction is cut.

## Limits

- A detour has one proxy. With more than two broken links, the two nearest proxies may both fail while another would do.
- A node uses one route to a peer for all messages, so a copy of history shares its detour with lanes.
