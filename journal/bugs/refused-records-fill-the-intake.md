# An intake stops reading once too many refused records wait

**How it shows.** The letters' topic is down, or earlier copies can't be ruled out yet, and a task has 100,000 refused records that also fill its share of the heap. It reads no more. Finals wait, and good records that are a horizon old by the time it goes on are letters too.

**Found by.** Its author, as a limit of the design.

**Cause.** A refused record stays in memory until its letter is committed.

**What was tried.** [Letters no longer block the task](one-letter-stops-the-intake.md), so this is the only way left in which they stop it.
Keeping only offsets and reasons would raise the limit, but needs a second consumer to fetch the records again, and is still a limit. Keeping nothing, and reading all again from the committed offset once letters can be written, needs a look-up for each good record of the outage. Neither was built.

**Test.** `WaitingLettersTest.recordsCountHoweverManyLettersWait`, which is expected to fail.
