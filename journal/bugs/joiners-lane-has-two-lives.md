# A joining node began its lane again beside a member that knew the first

**How it showed.** A joining node and the other holders of its lane were emptied together. It began the lane again, with term 1 and the first incarnations. Another member still knew higher ones from the first life.
A holder heard its own earlier incarnation, took itself for replaced, and exited with 78.

**Found by.** `./tidemark simulate --seeds 42002000` at 004cedb4.

**Cause.** A joining node asked only its lane's holders and first stand-ins, though every member has a directory.

**Fix.** It asks every member that is not away, as a founder does. If one knows the lane, that is stranded, and an accepted loss gives it a new generation.
At first it also waited `away_after` for each other joining node that had not been started, which `AbandonedLaneTest` showed. Those now get one round trip.

**Three false alarms.** If nobody knows the first life, the lane rightly begins again. Seeds 42000944 and 42005080 then failed `LOGS_AGREE`, because the check forgot the first life only entry by entry, and only while the node was joining.
In `--disasters` seed 52000149 every disk was lost, and only the nodes' own layouts had it joining again.
The check now keeps each life apart, and lets only an entry without events begin one. An entry that differs from the present life's, and is in no earlier one, still fails.
So does one from an earlier life if either has events. Once a node has joined, its lane may begin again only while no running node knows that.

**A fourth false alarm.** In seed 4101248 at bac896f7, every disk was emptied just after a node had joined, and its lane rightly began again, without events. Then all nodes got their backups, with the first life.
The check knew only the entries that had been read since the first loss, so it took the second life for the first, and the first for a conflict. All answers were right.
It now remembers the entries from before the loss too. That also closes a gap: a lane that had joined could have used such an entry's term and number again unnoticed.
