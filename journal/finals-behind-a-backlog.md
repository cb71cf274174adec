# Finals that waited behind their partition's events

Why were subscribers seconds late, when two hubs had the totals?

## The problem

On 36 machines at 10 million events a second, Singapore's owners had every window's totals within 1.4 s. Its own subscriber had them after up to 4.7 s, and sat idle meanwhile. Even in better seconds it was 200 to 400 ms behind the hot partition's owner.

We first blamed hedging, since a third hub was 15 s behind. But all six regions got a late window at about the same time, whichever hub they followed.

The cause was found by reading. A partition's loop runs its tasks in order. Questions are served in slices of 1 ms, and each slice goes to the end of the line. Cutting one reader's share out of a large window takes a whole slice.
So with a backlog of 100 ms, six readers of two stages needed over a second for each window, and fell behind for as long as the backlog lasted. Back-pressure aims at a backlog of 200.

## The options

| Option | Verdict |
|---|---|
| Longer slices | Any flood of reads would then hold up events |
| Answer within the delivery that closes the window | It leaves out readers who ask a moment late, and finals that a job brings |
| **Before each delivery, give waiting streams of the newest finals their turns** | Chosen |

That is limited to 128 turns a second, so a crowd can't hold the events up. Crowds share their questions at mirrors anyway. Without a backlog nothing changes.

`LiveStreamTurnsTest` puts five windows' events in line at once. Its readers had the first window after all five were taken, and now have it before the second.

No run under a peak has shown the gain by itself.

## What is left

A question still reached the loop behind the events that wait, once for each window. One for finals that exist [now passes them](counting-in-a-stall.md).
