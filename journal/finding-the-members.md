# How a process finds its place in a cluster that changes

**Problem.** [The engine agrees on changes](changing-members.md) through the lanes, but a node can read the lanes only once it can talk to its peers.
The transport knew peers by one fixed file: it turned away any other name, and any node whose list differed. So a new node
could not start, and a node that had been off during a change could not learn of it from the very nodes that it did not know.

| option | for | against |
|---|---|---|
| Hand out a new cluster file, and reload it | No new protocol | Two sources of truth. A machine that is off misses the file, and 400 files must change for one node |
| The file lists the founders; peers swap the history of changes when they greet | An old file always works. Whoever can be reached can be told | A greeting has a third step |

We built the second. There was nothing to measure: the first can't meet the case of the node that was off.

- A greeting carries the number of changes that the sender knows, and the end that knows more sends them. Accepted changes are the same
  everywhere, so taking them from a peer needs no vote. The terms that must match cover only the founders.
- The same step tells a removed node that it is removed. Nothing that such a node says is believed, not even a longer history,
  or a retired machine's certificate could add members.
- A node with an empty disk does not know its own number, so it first asks for the history by name (`LayoutRequest`), and only then builds its transport.
- A saved history is used only if the folder is this cluster's. The transport starts before the engine checks the folder, and would
  otherwise pass another cluster's changes on to its peers.

## A founder whose disk does not know that the cluster has grown

We have since taken the first option below as well: [a cluster of one node can't grow](never-shrink-a-quorum.md). Of the three rules, only the first is left.

A review found that a cluster which was founded with one node, and then grew, gave wrong answers after one lost disk. The founder came back empty,
heard no peer, fell back to the founders in its file, and founded its lane again. It gave receipts alone, and a final that had counted an event now counted none.
The simulation had never damaged a disk in such a cluster. The cause is that a starting node asks the other voters whether its disk is old, and here it knew of none.

| option | for | against |
|---|---|---|
| Refuse to grow a cluster of one node | One rule, and nothing is left of the case | A trial on one node could never become a real cluster, and two founders with empty disks would still start again |
| Keep the fact of growth outside the data folder, in the cluster file, and ask whoever is known | It covers any number of founders | The only founder's file must be kept up to date |

We built only the second; there was nothing to measure. A node asks those it knows of, from either source:

- If the file lists added nodes that the disk does not know, and the disk is empty or knows no other member, the node waits for a peer that knows them (`NodeIdentity`).
- If the disk knows them, but its lane still has one holder, the lane waits for all members (`LaneHolders.askedAtStart`). This wait can't be in
  `NodeIdentity`: an added node that has never run needs the founder to be listening.
- The only active node tells a new one its place only once its own file lists it (`PeerHandshake`). Checking when the change is proposed would have
  needed the file to be written first, which the next section rules out.

The simulation has no cluster files. It gives the only founder the additions that its file would list, so the first and third rules are tested on real processes, in `MembersTest`.

## The commands

`members add` has the cluster agree *before* it writes the file or starts a process. In the other order, an interrupted command leaves a node that waits for
ever, and the next `up` waits with it. In this order it leaves a joining node, which nothing depends on.

`members add --count 2` is not safe to repeat by its nature, so it notes its choice in a file until the nodes are whole, and the next command finishes those first.

`members remove --gone` asks every node what is at stake before it tells any. Each node judges only its own lanes, so
without that a refusal could come after half the nodes had acted.

## Which failure would stall finals

The page and `members list` work it out from a survey of all nodes (`Redundancy`). An alert could have done the same at each scrape, but 400 nodes would then each
survey 400. Instead each node exports the lanes in which it votes, and the alert rule adds them up. The rule does not know of the clocks' seats; the survey does.

## Clients

Nodes announce the number of changes on every open connection, and a client that knows fewer fetches the directory. Polling alone would have been
simpler, but the same announcement was needed for `GOODBYE`. A client with no open connection asks every five seconds, or an idle one could outlive every node that it knows.
