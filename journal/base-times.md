# Base times

The engine had 158 named constants for times, and about 20 more times without a name. Nearly all were a number of milliseconds, so nothing showed which
depend on each other. A silent feed is given up after 800 ms, for example, because it is probed after 500 ms and the answer may take 300.

They now follow from the eleven times in `host.Timing`, of which four are themselves derived ([the table](../docs/internals/timing.md)). Where a constant's name said no
more than its base does, it was deleted. Where its name or comment explains something, it stays, as an expression.

| Option | Outcome |
|---|---|
| Round every time to one of about five bases | Not tried. The silence limits and steps were tuned by measurement, and a change to 100 times at once could not be traced if a seed failed |
| Keep every value, and write it in terms of the bases | Chosen. The simulation's trace over 200 seeds is the same before and after. The price is more bases, and a few expressions that were fitted to the value |
| Make the bases settings | Rejected. Each would need testing over its range, and `pace` already stretches them together |

## Pace

We meant to apply `pace` in one place, and there are still two. `PacedHost` slows a whole loop, which suits lanes and feeds. It can't stretch a limit on a
frontier's lag, because frontiers keep real time, and it must not slow the checks of clocks. Those parts call `Settings.paced` for single times.
Listing the calls found one time that was stretched by both: the wait for other holders in `RowMerge` was 9 s at a pace of 3, and not 3 s.
