# A backlog of expired events ended a gateway's link

**How it showed.** 32 producers each posted 12 batches of 16,000 expired events to one gateway, on three cores that it shared with them and its node. The node closed the link four times.
Of 384 calls, 91 got `unknown` and 181 `unavailable`. Any other producer at that gateway would have shared that fate. Nothing was lost, since both are sent again.

**Found by.** [A second reading](../gateway-processes.md#a-second-reading), and then that run.

**Cause.** A refusal takes over 100 bytes, which is several times its event. The node wrote refusals faster than the gateway read them, and took 16 MB unread as a sign that the gateway was gone.

**Fix.** The node stops reading that link while 4 MB are unread, as it does for a client. It closes it only at 64 MB, which batches that were taken before the pause could still reach if most of their events are refused and some saved.
The same run then had no `unknown` and kept its link: 235 calls got their refusals, and the gateway turned 149 away as `overloaded`. Shorter refusals would help too, but clients of 0.3.0 read the same encoding.

**Test.** `AcceptedLinkTest.itsBatchesWaitUntilItHasCaughtUpAndNoReceiptIsLost` failed before.
