# After lost older history, a replay gives up two horizons of new finals (a cost that was kept)

**How it shows.** Of five nodes, one holder of a lane is lost, and the two others 5 s later, before the stand-in has copied that lane's recent events. Signals are 200 ms wide.
After `--accept-loss` the surviving owners replay the lanes, and every key gives 503 in the new windows of about two horizons. Before that replay was added, they gave those finals.

**Found by.** A tester who attacked the fix of [lost-signal-pairs-on-one-owner](lost-signal-pairs-on-one-owner.md), on real processes. From reading, [a resend](resend-after-loss-counts-twice-on-one-owner.md) does the same.

**Cause.** A replay needs two horizons of every lane. The owners drop what they have, and one lane can't give it back.

**Why it was kept.** The command names those times before the loss is accepted, so no promise is broken, and the events survive in the lanes. Without the replay, owners may give different finals there,
as they still can [after a lane has lost all its entries](resend-after-whole-lane-loss-withholds-two-horizons.md). No other fix was tried.

**Test.** None.
