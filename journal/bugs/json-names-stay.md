# Long member names stayed on the heap

**How it showed.** Events with unknown members of 50,000 characters were rightly refused, but 40 requests left 590 MB on the heap.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Jackson keeps up to 6,000 member names in a table that belongs to the factory.

**Fix.** That table is off, in both factories. A name may now be as long as the body, and spoils only its own event.
Three smaller faults were found beside it: a receipt sent back an id of any length, uncharged; an operator's body could have a member twice; and `POST /v1/clock/accept` ignored its body, even `dry_run`.

**Test.** `IngestMemoryTest.noTableKeepsAMembersNameForTheNextBody`; in `IngestTest`, `aHugeNameOrIdSpoilsOnlyItsEventAndIsNotSentBack` and `noMemberOfAnOperatorsBodyIsPassedOver`.

**Cost.** JSON is now parsed from characters, with a new string for each name: about 295 ns an event instead of 260, in a loop that only parses. Bytes that are not UTF-8 inside a string now spoil only their event, and not the call. The binary protocol is not affected.

**Ten times the input.** After 400 such requests, with the same heap, every node ran on and finals flowed.
