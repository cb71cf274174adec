# Nodes of a large new cluster crashed as it first started

**How it showed.** `up` failed in three tries of three with 200 nodes, and in two of three with 96. A node stopped with "Comparison method violates its general contract". No event had been sent. That broke P62 and P104.

**Found by.** A tester of the clients, on real processes.

**Cause.** Since a new lane waits for every founder, `HolderDiscovery` asks first those that it has not greeted for longest. It sorted them by that age, and so read the clock at each comparison.
Java notices such an order only from 32 elements on. The simulation could not, since its clock stands still within a task.

**Fix.** It sorts by the time of the greeting. The engine's other sorts were read for the same flaw.

**Test.** `HolderDiscoveryTest`, whose clock runs within a task.

**Cost.** None.
