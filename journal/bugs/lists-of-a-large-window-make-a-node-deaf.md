# Lists of a large window leave a small node deaf after their readers have gone

**Open.** It is what is left of [a crash](lists-of-a-large-window-exhaust-heap.md). Nothing is lost or wrong.

**Found by.** An independent tester of that fix, on a real process and a busy machine.

**How it shows.** With a heap of 256 MB, 300 connections ask for a list of 23 MB, and close after 3 s. The next receipt on a new connection came after 14, 20 and over 60 s. With 100 connections it took 4.8 s, and with a heap of 4 GB it came at once.

**Cause, in part.** Closed connections wait to be accepted, and are still served one by one. The collector had 40% of the time, since a job unpacks a window of one block only to learn its size. Why the node's loop accepts only about one a second is not known.

**What is left to try.** Take the size from `StoredWindow.finalsBytes`, and find what keeps that loop from its sockets.

**Test.** None yet.
