# When may a node say "there is none"?

**Problem.** A review on real processes found a node that was cut off giving 404 for saved events, `tail` waiting on it for ever,
final zeros for windows from before the cluster existed, and differing finals without an alarm. In each, silence was taken for absence.

## Look-ups

An owner counted as up to date if it had *once* caught up since its start.

| option | outcome |
|---|---|
| 404 unless the feeds look late | Not built. It is a timeout, so a slow link still gives a wrong 404, and the simulation could not check it exactly. |
| 404 once the frontier has passed the call's arrival, less `grace` | Our first plan, dropped while reading the Kafka sink. It holds the frontier back and looks up late records, so its own hold would have given it 503s. |
| Each entry says when it was written, and feeds carry the lowest such time | Built first. It cost 8 bytes an entry and no message, but [wrong clocks could fool it](bugs/wrong-clocks-deny-saved-event.md). |
| The owner sends a barrier up its feeds, and it comes back behind the events | **Kept.** It is Raft's read index over all lanes. A found event waits for nothing. |

The simulation requires that no event is denied that was committed before the call (`NO_FALSE_DENIALS`; the plant
`denial-without-news`). So a look-up straight after a receipt now finds the event, where it used to need `wait`.

## The cluster's start

| option | outcome |
|---|---|
| A time in the cluster file | Not built. Files are written by hand, long before the start, and on each machine anew. |
| The first entry of each lane | Not built. `keep` removes it, so every leader would have to carry it on. |
| The earliest time that any node has offered, by gossip, saved by all | **Kept.** In the first moments of a new cluster, nodes may differ by their clocks' errors. |

It is only as right as one clock, so it never hides data: it replaces an owner's *empty* answer, and nothing else.

## Streams

A node that gets no finals can't tell a stall from its own isolation by the finals alone, and ending every stream in a stall
would only send readers in circles. So a stream ends if the node has lost touch with most regions, or if gossip says that the frontier
is far past the window that it waits for. The Java client needed no change, since it races a partition's owners itself.

## After a restart of all nodes but one

An owner waited until half of its rows heard from all their lanes, which was meant to stop a cut-off node from taking its own few
lanes for all. The lanes that the missing node holds stay silent, and they can be in most rows. Being in touch with most regions now counts
as well. Reading the relay showed a second trap: it told an owner that it was not current, for ever, if its row had a silent lane and no events.

## The digest alarm

Owners used to push a checksum of their newest windows once, and the receiver compared it if it happened to have those windows in memory.

| option | outcome |
|---|---|
| Push, with acknowledgements and a longer memory | Not built. It mends lost messages, but not restarts. |
| A running sum in the archive's index, so that one number covers all history | Not built. It needs an archive without gaps, written from old to new, and owners that start near the present have neither. |
| Ask both owners for the same range, and move a cursor only when both have answered | **Kept.** A digest is one more query, so the alarm has no messages or state on the other side. Old windows are read from the archive, slowly. |

**What still escapes:** a wrong final that was served, and then lost with its owner's memory or disk before the next comparison.
The old checksum also left out the window, so a result that moved to its neighbour changed nothing.
