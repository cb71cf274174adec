# `status` showed a right clock in a far region 288 ms ahead

On real machines with TLS, a node in Tokyo was shown at "+200 to +376 ms" from Virginia, 165 ms away. Its interval did hold the true time. Stamps don't use this figure.

**The cause.** A survey took its question and its answer to travel equally long. But a question often has to open a connection, and the answer then uses it.
Half of that wait was added to the clock. The 288 ms would be a wait of three and a half round trips, which fits the handshakes of TCP, TLS and the nodes.

**The fix.** Only the declared distance is now split evenly. Any further time goes to the way that the two sides' clocks point to. So no delay makes a right clock look wrong,
but it can hide as much of a real offset, and `status` says so. Whether a clock is trusted is its own node's verdict, which no delay changes. `SurveyedClocksTest` delays each way.

A second, timed question over the open connection would hide nothing. But it would double a survey's messages and add a round trip, and a pause would still bias it.
