# A version for each format, and a test that notices a change

**Problem.** 926ea8bf could not open the data of b356b388, and their clients both said "version 1" while their messages differed: a look-up failed with "The message ends early".
One number covered the whole data folder, and a state file with another number read as missing. So the obvious first step, to raise that number and accept both,
would have made every node forget its members and its accepted losses. No test noticed a change of format.

## Where versions live

| Option | Verdict |
|---|---|
| One number, and a migration that rewrites the folder | No. It takes as long as the history is large, can be cut off half way, and can't touch entries, whose bytes the hash chain covers |
| A number in every record | No. Old records have none, so that is itself a change of every format |
| **One table. A state file carries its own number. The folder's number and the greetings guard the rest** | Chosen. An old folder is used as it is |

A start makes `lanes/format-9` before it writes anything else. A start used to go on if a full disk refused that mark. It now fails if the folder is still of the older format,
since it might later write files that 926ea8bf would take for damage.

## How a test notices

| Option | Finds | Misses, or costs |
|---|---|---|
| The bytes of fixed samples | Any change to what they cover | Peer messages have about 45 shapes, built where they are sent. A new one has no sample unless its author thinks of it |
| The bytes of a simulated run. Not built | What that run sends | Any change of timing alters them, so updating would become a reflex |
| A hash of the codecs' source. Not built | Everything | The same: it fails for a comment |
| An outline of the calls to `WireWriter` in the compiled code | Each added, dropped or retyped field, and each change to an enum, in new code too | Two fields of one type that swap places, and new meanings. Rearranged code can trip it |
| Real folders of a release | Whatever no longer reads | 1.9 MB in the repository. They lack `suspect` and `*.unconfirmed` files, and finals in parts |

We use samples, outlines and real folders. `FormatsTest` takes about 2 s, and passes on classes from JDK 17 and 25.
It failed for each of seven planted changes: a field's type in a peer message, a new kind of journal record, a magic number, two event flags swapped,
the key hash's seed, the digest's salt, and two times swapped in the file of holds. Only writing a real folder's file again found the last.

Its first uses on real changes gave one find and one false alarm. The new setting `mark_dir` had changed `members/layout`, though no codec had changed. An older build would reject that name
and take the file for damaged, so the settings' names are now a format. We had not thought of them. The false alarm was a method taken out of `SyncedMark`.

A version does not help if it can't be read. A field was added in the middle of the peers' greeting, before the version, so a node of 926ea8bf looked like garbage. `PeerHelloTest` now keeps that release's greeting.

The tests set the simulated clocks to the moment at which each recorded cluster stopped. Otherwise they would depend on today's date, and fail on a machine whose clock is before it.
They still failed 35 minutes after the recording, because a clock's offset had to fit in 32 bits.

## The upgrade stops all nodes

To upgrade node by node from 926ea8bf, this release would have to speak the old protocol for losses beside the one that replaces it. We chose one outage.

The horizon makes an outage dangerous: an event that waits for over 30 s is refused. We looked for a way to keep windows open through a long one. There is none, since neither a hold nor `grace` reaches
further back than the horizon, and counting once rests on that. `check/upgrade.py` tried the two ways that remain, once each, from 926ea8bf on four nodes:

| Outage | Producer | Result |
|---|---|---|
| 15 s, with `grace=30s` | Went on making events with their own stamps, and resent them | All 588 counted once |
| Over 40 s | Paused with all receipts in, and set `sent` at the first attempt | All 1,000 queued events counted once, in the window of their arrival. One with its old `sent` was refused |

So a long outage loses the events' own times, and the manual says so.

## One type for a batch

Events went from ingest to the owners as an array, an offset and a length. `EventBatch` is a view of those three, and replaces `Shard.Run`.
We did not give it a count or a schema: a count would have to be parsed or stored, and either changes cost or format.
The client's `trySend` still takes bytes, since that is public. The relay and `Shard` still join short batches end to end, which an encoding by columns must allow or replace.

Seeds 1 to 8 gave the same trace before and after. CPU seconds per million events were 12.4, 17.4 and 15.1 before, and 17.0, 17.2 and 13.6 after (`everyday.json`, six nodes in one process,
100,000 a second for 15 s, in turn, on three cores of a busy machine). That noise would hide a small cost.
