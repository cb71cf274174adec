# A subscription ended when it asked for a new node through one that had not heard of it

**How it showed.** One node was cut off while another joined, and then the new one died. A Java subscription near the first ended at once, with
`Invalid: The ASK frame can't be read`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The client sends an ask for an unreachable owner through the nearest node. That node did not know the owner's number, and called the frame
malformed. `Invalid` means that no other owner could do better.

**Fix.** Such an ask is answered as unavailable, so the client asks elsewhere.

**Test.** `BinaryProtocolTest.anAskForANodeThatMayHaveJustJoinedIsWorthAskingElsewhere`.

**Cost.** In the protocol, a wrong node number now gets an answer and not an error.
