# `tail` and `views alerts` with one `--url` never moved to another node

**How it showed.** The named node of three was killed. Both commands printed "Lost the node", and nothing more in 45 s, while the others had the next final.

**Found by.** An independent tester of the commands, on real processes.

**Cause.** They tried only the addresses that they were given, though the manual says to give one.

**Fix.** They ask for the members when a stream opens, and every 30 s. So does a list with several pages. The given addresses stay, since the cluster's own may be out of a client's reach. One without TLS is left out if the present one has it.

**Test.** `TailCommandTest.withOneAddressItGoesOnAtAnotherMember`.
