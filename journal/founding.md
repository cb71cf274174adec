# Founding a cluster

## The problem

A node with an empty folder can't tell a new cluster from one whose disks are all missing. At 926ea8bf it assumed a new one. On three real processes,
[a final of 1200 became a final 0](bugs/emptied-cluster-gives-final-zeros.md), and every node said that it was `whole`.

The members also agreed on a random number by themselves, to tell two clusters with the same `id` apart. Nothing waited for that agreement, and the
transport did not know of it. So [a node restored from an earlier cluster](bugs/backup-of-earlier-cluster-is-accepted.md) gave that cluster's finals while it heard nobody,
and its changes to the members spread through the greeting.

## The design

Only a person knows that a cluster is new, so a person says it.

| Rule | Why |
|---|---|
| The node that gets `found` asks every member, and saves a new identity if none has one | One write decides, so a command that dies leaves nothing to clean up. The others then join like any emptied node |
| `--url` needs a code that a waiting process drew | A start script can't hold it. Any node's code will do, so the command works behind a load balancer |
| A node with no identity exchanges only the messages by which it gets one, and saves it before anything else of the cluster | Otherwise it could carry one cluster's members into another |
| A node answers no query until a peer has confirmed its identity | Its folder may be an earlier cluster's |
| A founder's lane begins only while some member still has the mark that `found` left. Nodes delete it once every lane has begun | An identity can outlive all data, by passing from one emptied node to the next |

## Options

**Where the identity is written.** `found` could write into each stopped node's folder, as TigerBeetle's `format` does. That needs a shell on every machine,
and is the kind of step that ends up in a start script. We chose a call to running nodes, as CockroachDB's `init` is.

**Who must consent.** A majority would let a cluster be founded with a machine missing. But two emptied nodes could then outvote the one disk that has the data. So all must.

**Who confirms.** These were reasoned about, and only the last was built.

| Option | Drawback |
|---|---|
| A majority of the members | After a restart of all, each node must hear half of the others, which grows with the square of the nodes. Half of a cluster could serve no stored final |
| Any peer with the same identity | An empty node copies the identity from a restored backup, and then confirms that backup |
| A peer that is confirmed, or has the identity from its own disk; or else all members | Two backups of one earlier cluster confirm each other. A new `id` prevents that |

An empty node must still be able to join an unconfirmed peer, or the one disk that is left of three could never be used. So it *borrows* the identity after
1.5 s in which no confirmed member has answered, and a borrowed identity confirms nobody, even after a restart.

**Who may begin a lane.** Our first thought was a permit on each founder's own disk. A founder that is emptied between `found` and its lane's first entry
would then stall the new cluster for good. So any member that still has its mark may vouch. It is asked only after every member has denied knowing the lane,
which shows that it had its disk when it denied.

We first deleted the mark once the gossiped frontier was known, and took that to mean that every lane had begun. But that frontier leaves out a last row
of which nobody has heard. The test with overlapping commands and crashes found a lane that never began. Now every row must have a frontier, and
1,000 seeds of that test passed. It keeps the first 300, to stay short.

**`found --dir`** reads the code itself, so a script can run it. For a local cluster that is wanted. A folder from `init` keeps a file `founded`, and then needs `--code` too.
A script that makes that folder anew at each start, or that reads the code from the status, still defeats this. Nothing in a node can tell it from a person.

**Folders of format 8** keep their number as the identity, under the same file name. Such a cluster could also run without a number. If its first member has entries but
no identity, that member polls the others unasked.

## What it costs

- A node that starts alone no longer serves its stored finals.
- An emptied node takes part one round trip and one file later.
- Founding takes a few messages for each node, and a running cluster none. `FoundingTest` compares 24 nodes with 96. A waiting node asks one peer twice a second.

## A thousand nodes

Each new lane asked every founder whether it knew of an earlier life. That is a million hellos at 1,000 nodes, and each answer scanned all the others.
Each home then kept a session with every node, and visited it at every tick. `simulate --calm --nodes 1000` had not ended after 18 CPU minutes.

| Option | Verdict |
|---|---|
| Ask by rows, with one node of each row speaking for it | Not built. It is a new protocol, and its answers still name every lane |
| Ask only the holders, if all of them have the mark that `found` left | Not built. Block snapshots from the cluster's first second have that mark too, and would begin a lane twice |
| **Ask only the holders, if the home's process has run since it consented** | Chosen. Only the home founds a lane, and no disk can roll a process back. A second process of that node would be known to the holders |

A home that restarts before its lane has begun still asks every member, and so does a joining node.

**Wrong guess.** The first version left 1,015,000 sessions on the heap all the same. A node that waited for `found` had been asking everybody, though none of its messages were let out.

**What is left.** After every start a node learns who holds each lane, at 11 lanes a second, and is not whole before. That is the same rate at any size, and no final waits for it.

**Result.** The run at 1,000 nodes ends in 7 CPU minutes and 8 GB, with the simulator's light load capped at 20,000 events a second in all. Its totals took 187 ms, against 168 at 400 nodes.
Of a node's 96 witnesses 16 may be wrong, so stamps were 62 ms wide, and not 42. With 128 witnesses, totals take 174 ms against 170.
