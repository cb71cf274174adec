# A long history of statements

**The problem.** Every node keeps all accepted changes, up to 96 MiB of statements, since old windows and audits need them. In 0.4.0 that history was one value. Each statement had it encoded and saved whole on every node's loop, and sent whole to each peer that was one change behind, to each gateway and to each Java client.
A review measured receipts of over 1 s from 22 MiB on, and a lane that kept being lost from 27 MiB. Its copies also outgrew their readers: see [the restart](bugs/long-history-of-views-is-unreadable.md) and [the second loss](bugs/second-loss-outgrows-its-file.md).

## What was chosen

| Where | Now | Not chosen |
|---|---|---|
| A node's disk | Parts of 512 KiB, of which [only the last grows](bugs/live-backup-lacks-a-part.md), and a head that names them. Each is a `StateFile`, so each is scrubbed and mended as before | One file that is appended to: a power cut may tear the sector that an append shares with confirmed changes, on all nodes at once. Encoding on a worker: the loop is free, but each statement still writes 96 MiB |
| Records of losses, and descriptions | A list refers to the one before it in the same file or message | Records that keep only what they add: each would need the others to be read, and the agreement passes single records around |
| Peers, gateways and clients | The same reference, to changes that the reader has named by their number and digest, or that its link has carried | A snapshot of the schema in place of the history: clients and the audit derive old versions from the changes, by rules that each change names |
| Memory | Persistent lists and maps from PCollections, so a new layout shares all but a few nodes with the last | Sorted arrays that are copied at each change: by arithmetic, a start with 100,000 statements would copy 80 GB |

A reference is a first item with a time that no proposal can have. So a list without one has its old bytes, and no reader needs a version.
A digest counts each change's views too. Otherwise a client whose token had gained the right to read would keep its old changes, which came without their views.

## Measured

Ten small statements ran one after the other, while one client sent single events over HTTP. Each row is one run of 400 to 570 receipts, on three cores of a busy machine. A statement waits for the next whole second, which hides its own cost.

| Build | Nodes | History | Statement: median, slowest | Receipt: median, 99%, slowest |
|---|---|---|---|---|
| 0.4.0 | 1 | 1 MiB | 0.99 s, 1.10 s | 13, 25, 31 ms |
| 0.4.0 | 1 | 60 MiB | 1.00 s, 1.01 s | 10, 137, 196 ms |
| Now | 1 | 1.5 MiB | 0.99 s, 1.09 s | 11, 25, 29 ms |
| Now | 1 | 59 MiB | 0.99 s, 1.09 s | 9, 19, 25 ms |
| With parts of 1 MiB | 3, and a gateway | 62 MiB | 1.00 s, 1.09 s | 6, 25, 47 ms |

Three nodes of 0.4.0 were not timed at 60 MiB. While they were filled to 34 MiB, with other work on their cores, statements often got 503 because the lane took nothing.

## What is left

- A manifest in the cold store still ends with a deflated copy of the whole description: [long-history-makes-manifests-large](bugs/long-history-makes-manifests-large.md).
- A gateway or a client that starts, and a node with an empty disk, still get the whole history. So does a gateway that calls a node which is behind it.
- The table of operations' keys is in the head, so it is encoded at each save.
