# Forwarded asks could fill a link between nodes

**How it showed.** It was found by reading. A token that sent and cancelled large asks faster than a link carried them could fill it, and a full link drops the messages of lanes and feeds.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Only large answers looked at the link's backlog.

**Fix.** Large asks do too, at 16 MiB. At 24 MiB, no ask is forwarded, and only answers that are as small as a refusal are sent.

**Test.** `ForwardedAsksTest.asksLeaveRoomOnALinkThatIsBackedUp`.

**Cost.** Reads over a link that is backed up get `unavailable`, and go to another owner.
