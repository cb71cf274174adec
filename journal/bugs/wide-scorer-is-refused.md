# A node with room to spare refused a scorer's wide reads

Nothing was lost or wrong, and no release had this.

**Found by.** An independent tester of overload, who ran one scorer against 0.4.0 and against [the bounds on fresh reads](../fresh-reads-past-capacity.md).

**How it showed.** Sixteen callers each read 256 keys at a time over HTTP, from one of six idle nodes on four cores. No call took much over 0.1 s, but 44 of 1,003 got 503. 0.4.0 answered all 921. Seven callers were never refused.

**Cause.** A node took only 1,024 keys for each core from one token, and at least 2,048. That many under way at one instant do not show an overload.

**Fix.** That limit holds only while one of the token's queries has been open for 250 ms. Otherwise a node takes as many as a Java client.

**Cost.** In a flood, a node takes more reads for its first 250 ms, and those that it answers wait longer. The owners' own bound, which protects events, is unchanged.

**Test.** `FreshReadStoriesTest.aNodeTakesManyKeysAtOnceUnlessItsReadsAreLate`.
