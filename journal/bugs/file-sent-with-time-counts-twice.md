# A file that was sent with `--time` counted again when it was sent without

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** Two of four rows were refused as `frontier-passed`, and `send` advised sending the same again, which can never work. A minute later the file went out without `--time`, with exit code 0, and the finals had six payments.

**Cause.** A file whose events all had times was neither looked up nor noted, since such events can't count twice. But the times came from an option, and not from the bytes.

**Fix.** Such a file is looked up like any other, so other options are refused. It is noted in one entry once any of its events may have been saved, so a run that was refused whole blocks nothing. `--again` is refused for it, and the advice is mended.

**What remains.** Its events grow too old while it waits. So if no node can tell within 3 s, it goes out all the same, and `send` says what it could not check. A run that is killed within its first part is not noted.

**Test.** `CommandsTest.aFileWhoseTimesCameFromAnOptionIsKnownWithoutThatOption`.

## A second reading

A timed file was known under `grace` and under a hold, and one that was refused whole blocked nothing. But many files in one command [waited until they were too late](timed-files-wait-until-too-late.md).
