# A window's list of events did not say whether it was final, and a final one could list a repeat

**How it showed.** A list that was read while a hold kept its window open looked like a final one, and changed afterwards. And while a preview ran, a window whose final count was 0 listed a resend as counted.

**Found by.** The promise check of b356b388, with a reproduction on its code.

**Cause.** `Answer.Events` had no flag for finality. So a reader could not tell, and took the first owner's list without a second opinion. The owner itself took every empty list for a provisional one,
and asked its preview instead, which had not seen the first copy.

**Fix.** The list has the flag, and `status` in JSON. Only a list that is not final is taken from a preview, or compared with another owner's.
A look-up of a signal had the same flaw, since its only status was that of an authorization's pairs, and `get` called it final. Every look-up now has a `status`, and `get` goes by it.

**Tests.** `PreviewAnswersTest.aFinalListIsNotReplacedByThePreviews`, `ReadTest.aListOfEventsSaysWhetherItIsFinal` and `ReadTest.anEventIsFoundByKeyKindAndId`.

**Cost.** The binary protocol's list has one more byte at its end. A provisional list waits for a second owner, as other provisional answers do.
