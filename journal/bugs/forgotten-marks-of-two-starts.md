# Marks from before and after a restart could make an owner count a resend twice

**How it showed.** It was found by reading, and then built in a test. An id had five copies. An owner forgot one of them, restarted, computed the lost windows again,
and this time forgot the copy next to it. The first version of one window then came back from another node, and the owner restarted once more, within two horizons.
It remembered neither copy, and gave a final of 80,000 cents where 0 is right.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A start believes the `FORGOTTEN` marks of one author. But an owner kept its author through a restart, so one author could have two versions of a window.

**Fix.** Every start is a new author (`ShardRecovery`).

**Test.** `ForgottenCopiesTest.theMarksFromBeforeAndAfterARestartAreNotBelievedTogether`.

**Cost.** A second restart within two horizons remembers more repeats, [within limits](repeated-event-stalls-finals.md).
