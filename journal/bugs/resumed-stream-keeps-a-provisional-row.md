# A resumed stream did not take back a provisional row that no final replaces

**Found by** reading the fix for [provisional-is-never-taken-back](provisional-is-never-taken-back.md), and then shown on real nodes. A stream gave a provisional 1,200 and was closed. An earlier copy moved the payment to the window before.
The resumed stream gave that window's final, and nothing for the later one. A reader that kept its provisional rows across a resume counted the payment twice. No final was wrong.

**Cause.** Only the first stream knew which keys it had shown. A key without counted events has no final.

**Fix.** Owners keep the copies that do not count, so they can name every key that may have been shown (`Query.Vanished`). A stream with provisional results asks for those in the windows from its start up to the present, and gives their zeros before the finals.
HTTP and Java share that code, except where HTTP reads a large window in pages. The first version went through empty windows one by one, and `ResultStreamTest` showed that `from=0` then got nowhere.

| Also weighed, by reading | Against |
|---|---|
| Put the keys into the id | A window may have millions, and ids are sent back in a header |
| Give final zeros for such keys | Finals and their digests would differ from those that 0.2.0 has stored for the same events |

**Tests.** `ResumedStreamTest.aResumedStreamTakesBackWhatTheEarlierOneShowed`, `FinalsInPartsTest.theKeysWithOnlyRepeatsInAWindowAreFoundPageByPage` and `ResultQueueTest.vanishedKeysPrecedeTheirWindowsFinalsInPagesToo`.

**Cost.** While such a stream catches up, each window that has a repeat takes a further round trip, and a read of its events. It also gets zeros for resends that it was never shown. Streams of finals pay nothing.
The client protocol rose to 3 for that query. Nodes still take version 2, but a cluster must be upgraded before its clients. If no owner answers that within 10 s, as when the events are lost or in a cold store that hangs, the stream goes on without these zeros, since its finals are owed.
