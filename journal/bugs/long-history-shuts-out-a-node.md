# With a long history, a node that had missed one statement never came back

**Found by.** An independent tester of [the long history's fix](../a-long-history.md), on real processes.

**How it showed.** Three nodes and a gateway had 60 MiB of statements, and shared a link of 100 Mbit/s. A node was killed, and one more statement ran. The node was not back after 60 s, though 653 MiB had been sent. A gateway that was restarted took no event in 50 s, and 586 MiB were sent. Even on loopback that gateway needed 13 s.

**Cause.** A new connection began with the whole history, and had a fixed time for it: 5 s for a peer's greeting and for a gateway's link, and 3 s for a request for the layout. Each try began again from nothing, and several shared the link. 0.4.0 has the same deadlines.

**Fix.**
- A node's greeting and a gateway's name the changes that the sender has, by their number and digest. It gets only the rest.
- Where much must come all the same, the deadlines count silence, and not time. A node that awaits a history gives signs of life meanwhile, and a gateway calls no further node while one is answering.

In the same run the gateway then worked after 11 s and 61 MiB, and the node was whole after 13 s and 1 MiB, most of which is its start. A node with an emptied disk was ready after 29 s.

**Cost.** Both greetings are a few bytes longer, within the new versions of their formats. A gateway of 0.4.0 still gets the whole history, by its own deadline.

**Tests.** `LongGreetingTest` and `NodeLinksTest`.
