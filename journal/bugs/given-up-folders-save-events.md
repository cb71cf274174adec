# Nodes that had asked to be emptied went on to save events

**How it showed.** All three holders of a lane came back with folders that had been given up, and that had a lost statement. Each heard of the record, and asked to be emptied.
The survivor was then cut off. They confirmed 679 of 1,198 events as saved, and one called itself ready. Emptying them, as asked, would have lost those.

**Found by.** Asking what happens if nobody empties such a folder. The simulator's operator does so within a second.

**Cause.** Such a node installs no record, and relied on being ignored. Others like it do not ignore it. It exits at the next notice of the record, but that may never come.
Two of three holders did no harm, since a voter that starts waits for all others.

**Fix.** From the first notice on, it refuses events, statements and reads. That is still not saved, so a process that has never heard of the record can't know.

**Test.** `ReturningHoldersTest`.
