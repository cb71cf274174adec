# `send` from a pipe called a row saved that could never count

**How it showed.** A row was refused as too old, and its repeat with a fresh `sent` was saved. A third row with that id and another amount was then `saved` too, though only one of the two counts.

**Found by.** An independent tester of the commands, by reading. It was then shown on a real node.

**Cause.** `send` forgot an id when its first copy was refused, so that the row could be mended. It did not ask whether another copy had been sent meanwhile.

**Fix.** It counts the copies that have not been refused, and forgets the id at none.

**Test.** `RecentIdsTest.anEventIsForgottenOnlyWhenAllItsCopiesWereRefused`.
