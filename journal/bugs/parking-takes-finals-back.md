# An owner that parked windows called provisional what it had called final

**How it showed.** With room for 16 windows and `within=600ms`, 1,609 reads followed a final answer of the same owner. 407 of them were provisional, with the same values, and 336 gave 503.
The brief says that results are provisional *until* final.

**Found by.** Reading the fix of [long-reach-exhausts-heap](long-reach-exhausts-heap.md), which caused it. It was first dismissed with a sentence in the guarantees, which has been taken out.

**Cause.** One mark said both how far answers are final and how far the totals on the heap are complete. Parking drops totals, so the mark went back.

**Fix.** They are two marks. Only `talliedBeforeMicros` goes back. Answers go by the furthest that it has come, and a parked window before that is counted from its pages.
That is right, since every copy before that time is there and has been checked for repeats. A 503 would not have done: a preview answers in its place, and calls all provisional.

The limit on such a listing's size now allows for parked pages. It had counted only the others, and could refuse a listing of one key as too large.

It missed [lists of pairs and look-ups](final-pair-list-turns-provisional.md).

**Test.** `ParkedAnswersTest` asks for results, listings, events, pairs and look-ups again and again. No answer may be less final than the last, and each final one must be the oracle's.

**Cost.** Such a read takes the window's pages from the disk. No format changed.
