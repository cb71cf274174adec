# Replays that never ended

An owner that can get no snapshot replays the lanes. An outside review found three stories, and the simulation four seeds, in
which such a replay stopped for good or took far too long, while every node said that it was ready. They had four causes.
All times here are simulated. The review's figures were measured from outside, and we repeated its stories before and after.

## The last copy of recent entries was fetched at the usual rate

A lane takes 2.2 MB/s, and its three holders crash 7 s apart. The first stand-in starts after 5 s, so it has 9 s to fetch the
150 MB that a new owner replays. At 4 MB/s it got a sixth of them. The partition was 488 s behind when the story ended.

| option | for and against |
|---|---|
| Raise the rate for all lanes | When a region fails, half of all lanes copy at once, while two copies of each are left. The rate was made low for that case. Not built |
| Let no holder vote before it has the recent entries | The second crash would then stop the lane, and so all finals. Not built |
| **Go eight times as fast while only one node has them** | HDFS orders its repairs in the same way. One failure, or one region's, costs what it did before |

A node that copies recent entries asks their sources twice a second what they have. If only one has answered for 1.5 s,
it raises both the rate and the size of its requests: one request of 1 MB for each round trip can't pass 13 MB/s between Virginia and London.
It does not wait for the failure detector, whose 5 s would use up most of the time. In the review's story the partition is now level
within 7 s of the last crash, and it also recovers with the crashes 6 s apart.

This is still a race, which a busier lane or quicker crashes win. So the holders now [say when it is lost](../docs/internals/storage.md#filling-a-gap).
They, and not the owners, report it, because only they know which entries are missing and that no member has offered them. Any copy may lack
entries without harm, so they report only gaps at which they have lately turned a relay away.

## Two formulas for where an owner starts

The store took two horizons, two windows and 30 s for recent. An owner rounds back to a window's start three times. With windows of 300 s
it began 900 s back, while stand-ins had copied 691 s. The 30 s hid the difference for all short windows. The store now takes the time from `InfluenceBounds`, as the owner does.
With the default settings that makes 109 s recent, where 92 s were.

## A power cut erased where to start

How far the windows are stored was known only by gossip. After a power cut, it came back from the owners' archives. But if a change of
members had just given a partition three new owners, none had an archive, and they replayed from the cluster's first second.
The former owners could report their archives, but those may be the very nodes that stay down. So every node saves the times every
10 s (`ClusterProgress`), and gossips them after a start. In the review's story, with the cut at second 605, the replay begins at second 521.

## Every read waited for a turn of its own

Seeds 3704834259 (at dee1ede), 205982, 1012955 and 1018241 cut each read of a lane to one entry. Each stream has one read under way, and all
reads of a node queued for one worker, which did about 1,000 a second. Dozens of replays shared those, and live streams whose entries
had left the cache queued behind them. In seed 1018241, owners had replayed about 12 s of the lanes 30 s after the last fault.

We first blamed the pacing of replays, but the seeds failed without it too. More reads for each stream would only have made the queue longer.
A least size for reads would have kept the simulation from the code that handles short ones. Now the reads that are waiting run as one job,
up to 1 MB (`ReadBatcher`), so a stream's speed no longer falls with the number of streams. Seeds 1012955 and 1018241 pass with that change alone, on the commit at which they
failed. With the usual sizes this helps only short reads, such as those at the end of a lane or a segment, and we have not measured it on a real disk.
