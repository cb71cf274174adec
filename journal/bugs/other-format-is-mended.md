# A folder of another format was searched for bad sectors, and changed

**How it showed.** A data folder was marked with another format, and its `lanes/cluster` could not be read. The first start wrote a note there, and the second replaced that file by garbage, though a folder of another format is to be left as it is.

**Found by.** Not recorded. It came with the fix of [unreadable-lane-file-blocks-start](unreadable-lane-file-blocks-start.md).

**Cause.** The format is checked when that file has been read. If the read failed, the server went on to [look for bad sectors](unreadable-lane-file-blocks-start.md) without any check.

**Fix.** It first checks the format by the names in the folder, before it even takes the lock.

**Test.** `NodeIdentityTest.aFolderOfAnotherFormatIsNotMended`, which fails without the fix.

**Cost.** Nothing.
