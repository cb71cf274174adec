# With `keep`, a slow salvage was never recorded, and all nodes stayed frozen

**How it showed.** An archive file expired every 10 s, and a step of the salvage took 12 s. No record was made.

**Found by.** Reading `Participant.save` beside `Retention`.

**Cause.** Before it votes, a node checks that it still has all that it reported, since a read may have met damage. `keep` goes on in a frozen node, and what it removed looked the same.
A busy partition's archive loses a file at least once a minute, and one refusal ends a ballot.

**Fix.** What `keep` has removed does not count. A read that needed it is refused by itself.

**Test.** `LossUnderKeepTest`.
