# A `maxslewrate` that chronyd had never read was taken to be in force

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** The setting was put into a folder named by `confdir`, and only the node was restarted. It narrowed its stamps, though chronyd might slew 166 times as fast as that allows.

**Cause.** It checked the ages of the main file and of a sibling `conf.d`, which was a guess at the files that chronyd reads.

**Fix.** `ChronyFiles` follows every `include` and `confdir`, and checks the folders too, which shows added and removed files. It goes by the time of the last change, which a copy can't preserve. What it can't list is an objection.

**Test.** `ChronyClockTest.anEditOfAnyFileThatTheConfigurationNamesIsNoticed`.

## A second reading

A real node had no objection to Debian's `chrony.conf`, with a loopback source and `maxslewrate 400` in `conf.d`, before or after a restart of chronyd.
