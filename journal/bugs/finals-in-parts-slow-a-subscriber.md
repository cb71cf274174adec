# A distant subscriber fell behind when finals were in parts

**How it showed.** With windows of 100 ms, a subscriber got one of them 3.04 s after its end, although every owner had computed it within 1.3 s, of which 1 s was `grace`.
One node's clock was an hour ahead at the time, which had no part in it.

**Found by.** The simulator, seed 9412788.

**Cause.** The seed kept finals [in parts](finals-of-one-window-exhaust-heap.md) of 3 bytes. An answer from memory that began with such a window had that window only, however much room was left.
A subscriber asks once for each round trip, so one whose owner was more than a window away fell further behind with each answer.

**Fix.** Such an answer takes all the final windows that fit, as one from the archive does (`WindowAnswers.readingOfParts`).

**Test.** `FinalsInPartsTest.anAnswerHasAsManyWindowsAsFit`.

**Cost.** None. With the usual sizes nothing changes, since one window in parts (over 8 MiB) fills an answer (2 MiB).
So it remains true that a subscriber gets one window for each round trip where a partition has over 2 MiB of finals in each window, however few keys it asks for.
