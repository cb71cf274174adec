# Suspects

Reading the code raised these doubts. Each file says what was tried, and what became of them. Those that proved to be bugs are in [the list of bugs](../bugs.md).

- [answers-attacked.md](answers-attacked.md): An attack on the answers
- [audit.md](audit.md): The audit
- [clients.md](clients.md): Suspects in the clients and the Kafka connectors
- [cold-store.md](cold-store.md): Suspects in the cold store
- [disagreements-of-0.2.0.md](disagreements-of-0.2.0.md): Where the documents of 0.2.0 disagreed
- [disagreements.md](disagreements.md): Where the documents disagreed
- [disks.md](disks.md): Disks and history
- [feeds.md](feeds.md): Feeds
- [holds.md](holds.md): Suspects among holds and the Kafka sink
- [lanes.md](lanes.md): Suspects in lanes, folders and the peer transport
- [loosened-checks.md](loosened-checks.md): Checks that had been loosened
- [losses.md](losses.md): Reverted disks, given-up members and accepted losses
- [members.md](members.md): Members, forced changes and clocks
- [memory.md](memory.md): Memory that grows with the number of partitions or the size of a request
- [overload.md](overload.md): Overload, and many nodes that return
- [owners-attacked.md](owners-attacked.md): An attack on the owners' memory fixes
- [owners.md](owners.md): What an owner holds, and its answers in unusual states
- [pairs-before-a-loss.md](pairs-before-a-loss.md): Finals from just before a loss differed from a checker's
- [reads.md](reads.md): Input and freshness
- [restore.md](restore.md): Restores, losses and upgrades
- [runtime.md](runtime.md): The process and its runtime
- [server.md](server.md): Requests, readers and the ports
- [views.md](views.md): Views
