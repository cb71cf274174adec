# A stand-in whose disk hangs just after it takes a lane can delay finals

**Open.** Found by `simulate --seeds 4501455`.

A home pauses, its neighbour takes the lane over, and 54 ms later that neighbour's disk hangs. `survive=two-nodes` should bear that within 2 s. The window took 2.3 s, and came only when the home woke. No answer was wrong.

The neighbour's own lane went on committing through its three other holders. The lane that it had just taken did not. We think that one of those holders needed entries from the hung disk, since this seed's cache has 88 bytes, but have not shown it.
A leader gives up its lanes after 5 s without a write, which should bound the delay.

It does not always do so. In seed 4508051, among many other faults, a node took over a lane 137 ms after its disk had hung. It noticed the hang, but 9 s after that began it had still not logged giving the lane up.
The two may have one cause.
