# A window with more keys than fit in memory

Such a window is counted in rounds, each for a range of keys. Every round read all its events, so four times the keys took about ten times as long.

Now, where over four rounds are left, one pass deals the events out by key into piles in the scratch file, and each round reads only its own.
A pile needs a page in memory while it is filled. If there is no room for one pile for each round, piles are dealt out again, so the time grows as n log n.

With 4 MB to count in, two events for each key, and a simulated disk:

| Keys | Before: times each event is read; seconds | After |
|---|---|---|
| 250,000 | 100; 2.3 | 14; 1.0 |
| 1,000,000 | 328; 22.4 | 21; 4.6 |

An external sort would also do, but the order within a round is not needed, and piles are ordinary pages, so the counting is unchanged.

Piles could fill the disk that the finals need, and then nothing would move. So they are freed as soon as the window is counted, or a part of its finals is refused.
Without room for them, rounds read the whole window as before.

The first try, which counts all keys as one block, also went in rounds, until it had 8 MB. It now gives up at an eighth of its memory.
