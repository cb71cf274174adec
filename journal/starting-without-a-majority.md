# Starting without a majority of clocks

**Problem.** A starting node must find that the clocks of most regions agree before it leads a lane. An outside review found two
stalls that no command ended. With three of six regions gone, restarted nodes never found a majority. Removing the gone nodes
needs finals, so `members remove --gone` waited for ever. And in regions of two nodes, one wrong clock made its region abstain.

## Gone regions

| Option | Verdict |
|---|---|
| After a timeout, take a majority of those that answer | No. A region that is cut off and wrong would agree with itself, and promise far ahead when it is reconnected |
| A new command that trusts one node's clock | No. It is a second thing for the operator to know, and trusts one clock where three are left |
| Leave out the nodes that `--gone` names | Chosen (`GoneNodes`). The seats are dealt as they will be after the removal |

- **The failure detector had the same flaw.** A node that hears no majority judges nobody to be away, and so stands in for nobody.
  It now leaves the same nodes out.
- **The declaration is saved.** A removal can take hours of copying, and a restart meanwhile would stall finals again.
- **It ends at the first news that the node works again,** since a machine that came back empty has a clock like any other.
  Otherwise an old declaration would shrink the majority in some later outage, with no operator's word.
- **A starting node listens for 3 s before it acts on a saved declaration,** which may come from a backup or be out of date.
  Without that wait, a node with a wrong clock and two peers declared gone believed itself before they could answer.

## Tied regions

| Option | Verdict |
|---|---|
| Take the time that most running peers believe | It mends a rolling restart, but not a start of all nodes |
| A tied region backs each of its readings, and two times with a majority each mean no agreement | Tried first. With four agreeing liars among twelve nodes, a starting node that heard the liars first kept their time, because nothing later outvoted it |
| The same, and the time with more regions wins | Chosen |

Ties are counted only if the other regions give no majority. A wrong time still needs a wrong clock in most regions, so the
assumption is unchanged. If exactly half of all clocks agree on a wrong time, nothing can tell which half is right. Running nodes
keep the time that they had. A starting node takes the first majority that it hears, within the [limit on jumps](clock-jumps.md),
or else waits and names the clocks that differ from its own.

## Checks

`WayOutOfStallsTest` plays the stalls on whole nodes: half of the regions gone, four of six nodes replaced by empty ones, and two of three.

The simulation's `ClockTrustMonitor` used to ask each node whether it knew the time, and now works that out from the simulated faults. It must allow a start
as long as the guarantees do, so it excuses a little more: the time may have been lost in 99 of the seeds 301 to 600, against 87 before.
