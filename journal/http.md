# HTTP: one order for the result stream

**The problem.** The contract says that `/v1/results` can be resumed on any node by `Last-Event-ID`,
with no final missed or repeated. Nodes hear of a window's partitions in different orders, and keep
nothing for subscribers.

| option | for | against |
|---|---|---|
| Send blocks as they come; the id lists each partition's place | no partition waits for another | the id grows with the cluster, and rides on every event |
| Send in the order (window, partition, key); the id is the last window and key | a short id, and the same stream on every node | a window's first final waits for its last partition |

We chose the second, by reasoning: only it was built. The figure that matters is the time to a
window's *last* final, which the wait does not change. Whoever wants news sooner asks for
`provisional=true`; those events have no id, so they can't disturb a resume.

Without `from`, a stream starts at the frontier's window and not at the clock's. A node whose clock
is behind can file a new event in the window before "now", and a subscriber would have missed it.

A stream is pulled: the next piece is rendered only when the last has left. Behind that, up to 1 MiB
of blocks waits, and then the subscription pauses. By hand, on six nodes: `tail` had its node killed
under load, moved, and showed 54,000 finals, none twice, that counted all 380,000 saved events.

## Smaller choices

- **Requests are put together by our own handler, not Netty's aggregator.** That lets a token be
  checked before any body is kept, and keeps `100 Continue` and 413 in pipelined order.
- **Names are checked before they are encoded.** Java encodes half a surrogate pair as `?`, which
  the engine would have accepted as printable.
- **The Host check refuses only dotted names.** DNS rebinding needs a name in a public domain, and
  plain programs send all sorts of things as `Host`.
- **Lifting a hold that has gone is a 204,** so that a retry is safe.
- **The page may call only the node that served it,** which passes faults on. Letting nodes accept
  each other's pages would have needed an exception to the cross-site rule.

## Speed

One node of six took 354,000 and 406,000 events a second over HTTP in two 5 s runs after a warm-up
(219,000), from eight connections that each waited for the receipts of 2,000 events. The machine was
overloaded by other work at the time, so these are floors. Bulk senders should use the binary protocol.
