# A linked `lanes/` was deleted at the first checkpoint

**How it showed.** `lanes/` was a symbolic link to another disk. The node deleted the link, made a new folder for its next segment, and was refused at every later start.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** After deleting a file, `FolderDisk` removes the folders above it, and relied on that failing for one that is not empty. For a link it succeeds.

**Fix.** It stops at a link.

**Test.** `FolderDiskTest.aLinkToAFolderOutlivesTheFilesThatAreDeletedThere`.

**Cost.** Nothing.
