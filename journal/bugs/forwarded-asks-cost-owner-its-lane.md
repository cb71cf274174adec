# One token's forwarded asks kept an owner from taking events

**How it showed.** A `read` token sent asks of 256 KiB for one owner through each of four nodes, about 300 a second, on busy cores. Within seconds the owner stopped leading its lane, and it refused every token's events as `unavailable` while that lasted.

**Found by.** [The promise check](../promise-check.md#what-failed), clause 119.

**Cause.** Up to 16 MiB of asks could wait on each link, and more in its sockets. The lanes' messages waited until the owner had decoded them all.

**Fix.** A node forwards no more of a token's asks while 1 MiB of them are on their way to that owner. It learns what has arrived from marks that follow the asks, and that the owner sends back.
Under the same flood the owner now saved every event, and its frontier stayed within 0.3 s.

**Tests.** `ForwardedAsksTest.oneTokensAsksPutLittleAheadOfALanesMessagesHoweverFastTheyCome`, and `asksThatWereLostDoNotShutOutLaterOnes` for lost marks.

**Cost.** Two new messages between nodes, once for each 256 KiB of asks. A token can forward about 1 MiB of asks to one owner in a round trip, and further ones get `unavailable`.
