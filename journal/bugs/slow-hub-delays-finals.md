# A hub whose disks are all slow delays finals by over 100 ms (open)

**How it shows.** On twelve simulated nodes, three of a lane's five disks are slow, and two of them are all that one hub has. Once they have been replaced, totals take 391 ms,
against 289 in health. The test allows 100 ms more, and this is 103.

**Found by.** `ImpairedHubTest`, at ab7be240 and 8e100d9d. When the test was written, the figures were 427 and 361. So both have become quicker since, the healthy one more so.

**Cause.** Not traced. The stand-ins are in other regions, and probably gain less from the hubs' own relays.

**Test.** That test keeps its limit, and is expected to fail it. It also requires that the delay stays under 105 ms.
