# Python could spend its patience on connections that a balancer had dropped

**Found by** an independent tester of clients, by reading.

**How it showed.** With scripted sockets, each idle connection to the address cost a whole timeout. Nine of them use up the default 25 s.

**Cause.** After a timeout the client took the next idle connection.

**Fix.** A timeout closes the others too.

**Test.** `test_a_timeout_closes_the_other_idle_connections_to_that_address`.
