# `members remove` named an absent node, and hid what it waited for

**How it showed.** While an unrelated node or region was dead, the command said "virginia-0: It does not answer." But a removal does not wait for a node that is away.
It waits until that node's stand-ins are `whole`, which takes `copy_delay`, and for a whole region `members remove --gone`. The stand-ins said so, but only `members list` showed it.

**Found by.** A tester, by reading, and then on real processes.

**Cause.** The command named the first node that was not `whole`, whether it answered or not.

**Fix.** It names one that answers, if there is any, with that node's reason. The wait is as it was, since the leaving node may have one of only two copies.

**Test.** `RemoveMembersTest`.

**Cost.** None.
