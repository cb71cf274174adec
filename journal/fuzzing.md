# Fuzzing

`fuzz/run 10000000` shares that many inputs among the targets; `fuzz/run 5000 http` runs one.
`mvn verify` replays the seeds and `fuzz/findings/`. A finding is an undeclared exception (thrown,
logged or halting a node), a hang, or more allocation than the target allows. A peer or a disk that
lies behind good checksums may halt a node by an error that names the trouble. A client may not.

| target | what it gets | inputs |
|---|---|---|
| `http` | heads, paths, parameters, event ids and bodies, into a live node | 267,667 |
| `binary-requests` | the binary protocol, into a live node | 887,896 |
| `client-replies` | a node's frames, into the Java client's connection over a socket | 82,165 |
| `peer-port` | peer frames and the handshake | 1,349,953 |
| `link-messages` | pings and forwarded messages, into a node that is looking for a detour | 200,001 |
| `peer-messages` | edits to every topic's messages among three live nodes, through a crash and a repair | 60,136 |
| `journal` | edits to segments, summaries and the saved cluster, read by the audit's reader | 287,793 |
| `archive` | edits to stored finals and their index, likewise | 857,547 |
| `restart` | both kinds of edit, under a node that starts and answers queries | 55,158 |
| `query` | `QueryCodec` | 2,000,000 |
| `answer` | `AnswerCodec` and result blocks | 1,993,395 |
| `receipts` | `ReceiptCodec` | 2,000,000 |
| `directory` | the cluster as told to a client, and its layout | 2,000,000 |
| `pair-cursor` | `PairCursor` | 2,000,000 |
| `cluster-file` | the TOML file, and its layout | 845,368 |
| `workload` | workload files | 721,210 |
| `history` | history's messages, indexes and coverage; copied blocks get right checksums, and are read back | 2,000,000 |
| all | | 17,408,288 |

The counts add up several runs with fixes between them. `peer-messages` found its last bug
after some 50,000 inputs, so it is the one that a longer run should go to. Most inputs went to the pure decoders, which found nothing:
the binary ones all share one `WireReader`. **Every bug was behind a checksum or inside a running node.**

**Edits, not raw bytes.** Random bytes never pass a checksum or guess a stream's id. So an input
for files and peer messages is a list of edits to real ones, and the files' checksums are then
forged. `FuzzCoverageTest` shows that the forgeries are right, and that inputs get as far as they should.
A saved finding is tied to the history that it edits, and stops reaching its bug when that
changes; one did within minutes, and became a test in `OwnerStorageTest`.

**Whole nodes are slow.** They managed 4 to 74 inputs a second on a busy machine. Each input now
also draws up to 127 edits from its own hash, so that each run tries more.

**The worst bug was found sideways.** A forged page had a length padded with a zero byte, which
owners misread. Only reading the cause showed that any client could send the same, have it saved, and
halt all owners of the key. `binary-requests` had missed it in 450,000 inputs, probably because an
inserted byte also needs a new frame length. It now has a mode that supplies the length.

**Not covered.** TLS, which is the JDK's and Netty's; the input of `tidemark send`; Kafka records;
and the bench's own part files. Whether answers are right after a peer has lied is not checked: nodes
trust their peers.
