# Over HTTP/1.0, a large final window lost its last keys and looked whole

**Found by** an independent tester of reads. An owner was killed during the reply. The list had every byte of its `Content-Length`, and lacked up to 1,200 of 300,000 keys.

**Cause.** Without chunks, the body is made twice: once to count it, and once to send it. A window that is read in pages asks the owners anew, and each line names its owner in `computed_by`. A longer name made a longer body, and `ReplyWriter` never compared the two.

**Fix.** `MeasuredChunks` gives the last bytes of such a body only once it knows that the body ends there. Otherwise the connection closes short of the length, which every client notices.
That alone would break a list whenever a slow page is hedged to another owner. So over HTTP/1.0, `PagedWindow` also ends each line with spaces, up to the length of the longest name.

The test showed a second bug. A body that failed midway, over HTTP/1.1 too, was meant to close its connection. But the failure was passed on to a next handler that does not exist, so the client waited for ever. It is now closed on the spot.

**Test.** `ReplyWriterTest`.

**Cost.** A few spaces in each line of such a list.
