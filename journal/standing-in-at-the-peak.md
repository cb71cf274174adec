# Standing in at the peak

Should a busy node stand in for an owner that is only being restarted?

## The problem

[At half of the peak](what-a-window-waits-for.md), with a heap that had been touched beforehand, london-1 was killed. That window's pairs took 530 ms, and the next five were as before, at about 330.
Five seconds later london-2 stood in for its three partitions, beside its own, which had the busiest merchant. From then on:

- london-2 computed its own windows up to 9 s late.
- Its lane's promise was on its disk after 130 to 340 ms in half of the windows, in place of about 40. So all three hubs waited for it.
- The slowest window of the run took 1,379 ms.

The stand-in [only listened](listening-while-catching-up.md), and would have given its first final after a minute. It was stopped after 15 s, when london-1 was back. So all of that work was for nothing.

## The options

| Option | Verdict |
|---|---|
| No stand-in while two owners are left, until `copy_delay` | Not built. That hub's subscribers would wait for a far owner for over six minutes |
| Listen on a node outside the hubs, which is idle | Not built. Its feeds would cross between regions, and it would be no nearer to that hub's subscribers than the other hubs are |
| Stop listening when the node's own partitions fall behind | Not built. It is one more controller, and acts only after the harm |
| **A busy node begins when the owner has been away for as long as listening takes** | Chosen. Whatever the absence's length, no more than about twice the best choice is lost |

A node is busy if it holds over 512 MB for its own partitions. That limit was reasoned, and not tuned. A second absent owner, or one that is declared gone, gets its stand-in at once, as before.

## What it costs, and what is left

- After a lasting loss of a busy owner, its hub has that partition's finals again after about 130 s, in place of 75. The other two hubs give them meanwhile.
- A lasting loss at the peak still doubles one neighbour's work, a minute later. Spreading a node's partitions over its neighbours would halve that, but needs a further set of feeds for each.

`GapCopyTest` has the three cases.
