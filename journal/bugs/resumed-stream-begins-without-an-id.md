# A resumed stream of results could begin without an id

**Found by.** A tester who saw an event without an id after two changes of identity, and then by reading.

**Cause.** `incomplete`, `problem` and provisional results have no id, by design. The standard for server-sent events starts each connection with an empty id, and makes that the client's own at every event.
So a client that follows it to the letter forgets its place if such an event comes first. When that connection breaks, it starts at `from` again, or at the present. No such client was run. Tidemark's own commands keep their id.

**Fix.** A resumed stream begins with a `position` event that repeats the id, as a stream of alerts does.

**Test.** `ResultStreamTest.aResumedStreamGivesItsIdAgainBeforeAnEventWithoutOne`.
