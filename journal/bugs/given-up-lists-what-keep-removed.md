# `audit --given-up` lists payments that counted, once `keep` has removed them

**Open.** No fix was tried, and it has no test yet.

**How it shows.** A cluster with `keep` and an earlier loss is restored from a backup, which loses one of eleven payments. The audit first lists that one. Once `keep` has removed the other ten, it lists all eleven, and exits with 0.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** `GivenUpEvents` takes all that the old folders have from the first incomplete window on, and leaves out only what the members still have.

**Not tried yet.** Taking only incomplete times, and failing where `keep` has removed those.
