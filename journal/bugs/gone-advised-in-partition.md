# Nodes that are only cut off can be given up, and go on confirming events

**Fixed** by [the lease](../the-lease.md), which replaced the fix below. `LeaseTest` and `ReturningHoldersTest.norIfTheyWereOnlyCutOffWhenTheyWereGivenUp` fail without it.
The argument below was wrong in two places: a lease that the lanes can give too costs receipts only in a stall, and where S is too small, it can take a new identity.

**Found by.** Reasoning about the diagnosis. An independent tester then tried plain `--gone` in a cut, which lost nothing.

**How it shows.** In simulation, all holders of a lane are cut off, and the other side accepts their loss. They confirm events until they hear of the record, and those never count.

**Cause.** From the larger side, a cut looks like dead machines. Status offers `--gone` there only if the disks are lost for good, and the command refuses any node that it or a peer can reach.

**Fix, with a cold store.** The survivors' next uploads name the loss. The other side already saw that, and stopped its own uploads, but went on confirming events.
A node that has seen such an upload now takes no events while any member is silent. If all members answer, none has the record, so a restore or a rehearsal has taken the store, and the node goes on.

**Why no fix is possible for the rest.** Let G be the side that is cut off, with most holders of some lane, and S the others. Take three runs.

1. G burns, and the operator tells S so. S must go on, and its later windows must become final: that is what `--accept-loss` promises.
2. S is dead for a day, and nobody gives a word. G's lane must go on saving: other lanes still save in a stall, and if S is one node or region, Progress says so too.
3. The network is cut, and the operator tells S that G has burnt.

No message crosses in any of them. So in the third run S acts as in the first, and G as in the second: G confirms events in windows that S makes final without them.
A lease that ends G's receipts when it hears no majority would end them in the second run too. It would take receipts from every cluster in a real outage, to guard against a false word, and could not apply where S is one node or region.
A store that both reach is a way across, but the first run must finish without an answer, and a G that can't reach the store must save all the same. So it can only shorten the time.

Nothing is deleted: the nodes exit when the cut heals, and `audit --given-up` exports their events.

**Cost.** A cluster whose store a rehearsal has taken refuses events while a member is silent, until that is declared gone or `cold` is unset.
