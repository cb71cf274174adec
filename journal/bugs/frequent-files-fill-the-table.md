# A job that sends a file every few seconds fills the table of keys

**Found by.** Reading, and then 32,000 entries on three real nodes.

**How it shows.** A small file takes two entries, which stay for 7 days, and one token may have 32,000. A file each second fills that in under five hours. `send` then refuses new files with exit code 3, and says why. Known files are still recognized.

**Until it is fixed.** Send such files through a pipe, or with `--again`. Neither is remembered.

**Test.** `OperationKeysTest.aJobMaySendAFileEveryTenSecondsForAWeek`, expected to fail.
