# With a founder that never started, `--gone` waited for ever, and `--accept-loss` named nothing

**How it showed.** One of four founders never came. `members remove --gone` neither refused nor ended. Two nodes began to save events, but there was no frontier.
`--accept-loss` ended the stall and named no lane and no time, but the windows of those events gave 503.

**Found by.** A tester who attacked the first start of a cluster, on real processes.

**Cause.** Only its home founds a lane, and only once all its usual holders have answered. So the absent node's lane, and those that it should hold, could begin only by force, which gives up all time until then.
But a lane without a known configuration was reported as at risk only if all its holders were named.

**Fix.** It is at risk if any of its holders is named, and no running voter has a copy. So plain `--gone` refuses, names those lanes from their beginning, and changes nothing: no node starts to save events.
The operator can start the absent node with an empty disk on any machine, which loses nothing, or accept the loss of the named times.

Founding those lanes on the operator's word was rejected. The others can't tell this case from one in which they were emptied, and the named disk had the last copy of saved events. Those would then be read as zeros.

**Test.** `LanesWithoutEventsTest.lanesThatWaitForAFounderAreNamedBeforeTheyAreForced`.

**Cost.** guarantees.md said that declaring the absent nodes gone is enough. It never was, and now says that it takes `--accept-loss`. The windows until about two horizons after that command give 503, and `audit` reports them. No format changes.
