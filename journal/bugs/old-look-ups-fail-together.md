# Look-ups of old events fail when several are open at once

**Open.** No answer is wrong.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it shows.** After 150,000 events a second on one partition, about 20 saved events of over a minute ago were found each second, one at a time. With 16 look-ups open and a `wait` of 1 s, nearly all timed out. With 30 s, none did.

**Cause.** A single look-up reads outwards from `sent`, and stops at its copy. Two or more share a `SharedSearch`, which reads two whole horizons before it answers any. If the readers give up first, its work is dropped, and their retries begin anew.

**What to try.** Search outwards, answer each look-up when its copy turns up, and keep what a stopped search has learnt. No fix has been tried.

**Test.** `SharedSearchTest.aFewSavedEventsAreFoundNoSlowerTogetherThanOneAfterAnother`, expected to fail. It counts reads of the disk in place of time: 287 for two look-ups together, and 132 one after another.
