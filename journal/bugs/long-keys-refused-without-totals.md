# Long keys could not be followed in a window that had lost its totals

**How it showed.** A poll for the changes of one key of 256 bytes was told that the window had too many keys to list. A list of an open window with such keys got the same 503.

**Found by.** Reading the owner for sizes that date from keys of 64 bytes, and then a test.

**Cause.** An answer that is counted from pages may take so many bytes for each row, and that was 192. A join likewise charged 200 bytes for each device, so with long ones its slices took up to three times their limit.

**Fix.** The first follows from the longest key, and the second from the devices' real lengths.

**Test.** `ManyOpenWindowsTest.theLongestKeysAreListedAndFollowedWithoutTotals`. No test weighs a join.
