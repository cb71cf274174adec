# The Python client gave a whole upload only 3 s

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** A batch of 11 MB on a steady link of 8 Mbit/s was broken off at every attempt, and ended as `unknown`.

**Cause.** The body went to one `sendall`, whose timeout is for all of the data.

**Fix.** The body goes in slices of 64 KiB, each with its own timeout. Where the system has `TCP_NOTSENT_LOWAT`, the kernel takes only two slices ahead.
Buffers further on can't be seen, so the answer may take as much longer as the upload took.

**Cost.** A node that hangs just after a slow upload is left that much later.

**Test.** `test_an_upload_may_take_longer_than_the_timeout_if_it_goes_on` in `python/tests/test_client.py`.
