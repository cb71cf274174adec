# One passing error from `access(2)` stopped a node

**How it showed.** Those calls gave `EIO` for two seconds, and the node exited with 70.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `FolderDisk` opened a file for reading only if it did not seem writable, and `Files.isWritable` is false for any error. The first write then threw.

**Fix.** A file that is to be written is always opened for writing. If that fails, the call is repeated like any other. The audit, for which the fallback was made, has `forReading`.

**Test.** `FolderDiskTest.aFileThatCannotBeOpenedForWritingIsNotOpenedForReadingInstead` fails without the fix.

**Cost.** Nothing.
