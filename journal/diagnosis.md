# One diagnosis

## The problem

Each node gave advice from what it alone saw, and `status` printed that of the first six.

| Incident | What it said |
|---|---|
| A power cut, with one of four machines missing | Eleven lines of "is catching up, or waits to hear". It blamed all four, and gave no remedy |
| An expired certificate | That the healthy peers should be declared gone |
| 400 machines, some dead during founding | 399 names and 400 rows, after over 10 s. One line named the nodes to start |

A node can't tell a cause from an effect, or a dead peer from its own isolation.

## Options

| Option | Outcome |
|---|---|
| Better sentences at each node | Not built. The knowledge is not there |
| The command asks every node over HTTP, and matches their sentences | Not built. It takes 400 TLS handshakes, and the page would need the rules again |
| **Nodes put typed symptoms into the survey, and the node that is asked applies the rules** | Chosen. It is a pure function, so the simulator can follow its advice |

The limit is the survey: a round trip or two if all answer, and 1.2 s if one does not.

## What the survey lacked

- **Why a peer is silent.** The transport knew how each dial had ended, and only logged it. Now a refused connection, a missing greeting and each kind of refused certificate are symptoms.
  `--gone` is offered only if nothing shows that the node runs. A node that hears a minority offers it only if all the silent machines refuse connections.
- **Whose certificate is wrong.** Sides with different authorities refuse each other alike, so the smaller is blamed. An expired certificate at first breaks nothing, since open connections stay. So its node reports it.
- **The other side of a cut.** The majority sees a dead node. So the command, if its first node hears a minority, asks eight others at once, and tells them who runs. The page can't: it only names a node to ask.
- **Nodes without a cluster.** They ignored each other's surveys, so before `found` all peers showed "no answer". Now they answer, for operators only. Otherwise a majority of empty nodes would confirm an empty schema as the newest.

## Measured

All on a shared, busy machine.

| | |
|---|---|
| 400 simulated nodes, three dead during founding | One incident, with those three names. The survey took 1.2 s, and the rules 11 to 18 ms (184 ms at their first call) |
| 30 real nodes on four cores, all well | 8 lines in 2.5 s, with the JVM's start |
| The same with five killed, the first address among them | 22 lines in 3.1 s |

It has not been run on 400 real machines. `DiagnosisTest` and `IncidentsTest` follow the advice until finals flow.
They do not cover `conflict`, `lane-gone-back`, `entries-unavailable`, `loss-unfinished`, `copying-history`, `not-admitted`, `impaired`, `overloaded`, `catching-up` or `behind`.

## Wrong guesses

- A view on three nodes did not fall behind when its messages were dropped: each node owns every partition, and needs none. The story has six.
- A test that repeated `--accept-loss` without the command's run number made two records of one loss.
- `found` was to lose its own advice too. It stays in a waiting node's log, since that may be all that a new operator can read.

## Limits

A full partition looks like dead machines from its larger side. Asked there, the diagnosis offers `--gone` on the condition that the disks are lost, and that command refuses a node that it can reach.
