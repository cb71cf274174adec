# Two files in a data folder could be read by other users

**How it showed.** `addresses` and `REMOVED` got their modes from the umask, and so did the folder of a removed node that had none.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** They are not written through the node's `Disk`.

**Fix.** They get 600, and the folder 700.

**Test.** `FolderDiskTest.aRemovedNodesFolderAndMarkArePrivate`.

**Cost.** Nothing.
